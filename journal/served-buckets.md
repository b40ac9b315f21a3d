# Which buckets the FDSN services serve

## Problem

A query searched every bucket that its caller could read, and the best quality won across all of them. A key limited to
the public bucket `derived` uploaded constant samples with quality Q, and every caller received those instead of the
archive's D records. `tests/waveform/test_marks.py` reproduces this on 0.2.0.

## The mark

It is a field of the bucket's entry in `cluster`, applied when a query chooses its buckets. Index rows are unchanged, so
marking needs no reindexing and copies need no code.

- **The first bucket** is chosen inside the state machine, so two concurrent creations cannot both be first. Only an
  administrator can create a bucket, and a repeated creation changes nothing.
- **Every query reads the marks linearizably.** An administrator's query used to skip that read with the pattern `*`.
  The gateway's own view would save it, but a query could then miss a bucket just after `on` had returned. The cost is
  not measured; every other caller already paid it.
- **Before format 2 is active** a new bucket counts as an existing one. Refusing to create it would protect nothing,
  because the 0.2.0 gateways serve every bucket, and it would block work during an upgrade.
- **The review** is per bucket: an absent field means "served, unreviewed". One flag for the cluster would have ended
  the request at the first command, with the dangerous bucket still served.

## Recovery

| Option | Result |
|---|---|
| Keep the survivor's marks | Serves a bucket again whose mark the lost history removed |
| Mark the first bucket that the scan finds | The scan's order is that of the shards, so it can be any bucket |
| Record marks in volumes, as exclusions are | The recovery may lose the latest record, which restores a removed mark. `off` would also fail while writes are unavailable |
| Suspend all marks, as keys and anonymous grants are | Chosen |

With no marked bucket the natural answer is 204, which a downloader records as "this station has no data". Such queries
get 503. The suspension is stored in the bucket's entry, so an interrupted or a second recovery still reports it.

## The base URL of a bucket

`/BUCKET/fdsnws/...` and `BUCKET.DOMAIN/fdsnws/...` are valid S3 keys. `fdsnws` has always been a reserved bucket name, so
`/fdsnws/buckets/BUCKET` hides none. ObsPy appends its own `/fdsnws/`.

ObsPy 1.5 classifies each WADL by `"dataselect" in url`, then `"event" in url`. For a bucket `events` the station WADL
becomes an event service, and for `dataselect` it races with the real one. Its URL check refuses `%`, which rules out
percent-encoding. Bucket names are lowercase, so the path ignores case, and commands print `Events`.

## Bucket names

AWS's page on general purpose bucket names forbids `..`, but no longer mentions `.-` or `-.`. minio-go's
`checkBucketNameCommon` refuses those for every request, and also any four numbers with periods, where s3s refuses only a
valid address. AWS's rules alone would therefore still accept `foo-.bar`, and Clast applies the union. `-an` belongs to
AWS's account regional namespaces, which Clast lacks.

The gateway checks the name, and only if the bucket does not exist. A validator in s3s would lock existing buckets, and
a check in the state machine would stop a recovery from creating them again.
