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

That choice was wrong: the same program worked on 0.2.0, and the SDK's default is not a statement about the body. The checksum of an
empty body is now ignored, but only in a query string and after the signature check. In a header it is still verified.

## Whatever is accepted must be readable and listable

Parameters also bypassed hyper's limit of 100 header fields, so 120 metadata entries made a key that boto3 could not read. Counting the
request's fields would not have been enough, because a response adds fields of its own. The limit is therefore on what is stored.

For keys that XML 1.0 cannot represent, a character reference does not help: parsers reject `&#27;` too. New keys are refused. For stored
ones, U+FFFD or `%1B` would keep the listing well-formed, but a client sends the last key back as its marker, and would then skip or
repeat keys. Unicode's noncharacters from U+FDD0 are valid XML and give a reversible mapping.
