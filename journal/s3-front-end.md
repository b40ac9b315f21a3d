# The S3 front end: what s3s leaves to us

## Problem

s3s 0.14.1 is the last release that builds on Rust 1.95. It routes requests and checks signatures.
In a write-once store a false success is permanent, so we read its request path and the botocore
service model for every way in which a wrong request could be acknowledged.

| Finding | Response |
|---|---|
| `Content-MD5` and `x-amz-checksum-*` are not verified, and s3s knows 5 of botocore's 10 algorithms | Checksums are taken from the raw headers and trailers. An unknown algorithm is refused |
| An unknown subresource is ignored, so botocore's PutObjectAnnotation (`PUT ?annotation`) would be stored as the object | The operations that s3s falls back to accept only their own query parameters |
| Encryption, object lock and tagging headers reach a handler that could ignore them | 501 |
| An aws-chunked chunk is buffered whole | A limit of 16 MiB, below |

## Bounding aws-chunked memory

Limiting the whole body would refuse the large streamed uploads that SDKs send by default. Parsing
the chunk headers ahead of s3s gives an early refusal, but is a second parser that has to agree with
the first on malformed input. We count the bytes that enter the decoder and reset the count at each
output. That bounds memory whatever the framing is, but refuses only after 17 MiB have arrived. The
first two options were not built.

## Where hashes run

MD5 and the client's checksum run in the write pipeline, off the I/O threads. The SHA-256 of a signed
payload still runs inside s3s on an I/O thread, one socket read at a time. Its effect on read
latency has not been measured.

## A wrong guess

We expected `xml_max_body_size` to give a 400, because s3s has a branch for that. It tests for
another error type than its limiter returns, and the client got a 500. This was the one failure in
the first run of the 161 client tests. The length is now checked before s3s reads the body.

## SigV2 URLs

boto3 1.45 presigns with SigV2 by default, and we first refused SigV2 altogether. Reading s3s gave
the reasons one by one:

| Weakness | Response |
|---|---|
| The date of a SigV2 header is not checked, so a request can be replayed forever | Headers stay refused. No tested client sends them by default |
| A URL may expire at any time | 7 days, as for SigV4 |
| Only listed query parameters are signed. The holder of a listing URL could drop its `prefix`, and the holder of a GET could add `attributes` | An object key is required, and an unsigned parameter is refused |
| A repeated parameter or header is left out of the string to sign | Refused |
| The signature is compared with `!=`, not in constant time | The gateway [verifies it first](bugs/sigv2-signature-comparison.md) |

## Completions

s3s refuses a part list with `ChecksumSHA512` or another newer element. Rewriting the body ahead of
s3s would break its payload hash, so the completion is a custom route: s3s checks the signature, and
we parse the list with its XML reader. The keep-alive moved out of s3s too. It now wraps the finished
response, so it also serves copies, and a late error is the same document as an early one.

## Virtual hosts

The host parsers of s3s take any unknown host for a bucket name. A gateway reached by a second DNS
name would then misread every path-style request. Ours treats only subdomains of configured domains
as buckets.
