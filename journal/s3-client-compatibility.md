# Error documents, refused completions and tags

Real clients failed on details: the AWS CRT client could not download an empty object without `ActualObjectSize`, obstore reported a
conflict as "not found", and UTF-8 in `Content-Disposition` got 400. No timing was measured for these changes.

## Error documents

s3s 0.14 serializes a code and an optional message, and creates some errors before any hook runs. A fork would have to be maintained. Instead, one
step parses each error response and writes it again. Most fields follow from the request. Those that only a handler knows travel in a private
response header, because s3s passes on nothing else.

## Refused completions

A completion that got 409 used to close its upload, so the client's abort got 404.

| Option | Result |
|---|---|
| Let the abort of any completed upload succeed | It would report "aborted" for an object that exists |
| Let it succeed if the key has other bytes | This misses a 412 for the same bytes, and the record of a closed upload does not say who won |
| Leave the upload open (chosen) | No logged command changes, and a conflict can be reported before staged parts are rewritten. If the client never aborts, its parts stay until the upload expires |

## UTF-8 in headers

s3s verifies the signature of such a header, and then refuses to parse it. Encoding the header beforehand would break the signature, and
parsing three operations ourselves would duplicate s3s. So a custom route passes the verified request to a second service without those headers.

We guessed that this needed no format version, because the manifest already held UTF-8 strings. The first test showed that the read path
refused the stored value too. A gateway of the previous release would thus answer 400 for an acknowledged object, so these headers wait for the same
version as tags.

## Tags

Tags are in the manifest, whose MAC and copies already give authentication and disaster recovery. Changing them would need a manifest revision and
invalidation of every gateway's cache, so they are immutable.

We expected `mc mirror --preserve` to call GetObjectTagging. It does not: it asks for the tags in the GET response, with an extension of MinIO, and
without that it silently dropped them on the way out of Clast.
