# Query parameters that stand for headers

A presigned PUT with `x-amz-copy-source` in its query string got 200 and stored an empty object, which a write-once key
keeps for good. Checksums, metadata and requests for encryption were ignored in the same way, because s3s routes and
parses by headers only. boto3's default URL with `ContentType` got 501 for an unknown parameter.

## What is signed

Read in botocore 1.45 and s3s 0.14.1:

- SigV2, boto3's default, signs the `Content-MD5`, `Content-Type` and `x-amz-*` *headers*, and copies them into the query
  string. The copies are not signed as parameters.
- SigV4 signs the whole query string, and only the listed headers.

## Options

| Option | Verdict |
|---|---|
| Refuse such parameters | Safe, but the URLs of boto3 and the JavaScript SDK would not work |
| Read parameters in each handler | Every later handler must remember it, and s3s has chosen PutObject by then |
| Make them headers after the signature check | s3s has no such hook, and a holder could add one to a SigV2 URL |
| Make them headers before the signature check | Chosen. SigV2 then verifies them as headers, and SigV4 as parameters |

The guards run on the merged headers, so a parameter cannot pass the size limit or start a form upload. Reading s3s also
showed that it ignores `x-amz-content-sha256` under SigV2, so that combination is now refused.

## The JavaScript SDK

By default it presigns `x-amz-checksum-crc32=AAAAAA==`, the CRC32 of an empty body. Such a PUT now gets `BadDigest` (tested
with the SDK); with `requestChecksumCalculation: "WHEN_REQUIRED"` its PUT, copy and GET work. Reports in other S3 servers'
trackers disagree on whether AWS verifies the value. Ignoring that one value would acknowledge a body that contradicts a
signed checksum, so the error names the setting instead.
