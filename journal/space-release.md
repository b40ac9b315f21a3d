# Releasing space in a store that never deletes

## Problem

A body is stored before its checksum and its key are checked, so every rejected, interrupted or
repeated upload left coded chunks behind. The catalog queued those that it had seen, but nothing
emptied the queue. Releasing a chunk that a manifest uses loses data, whereas keeping one too many
only costs space, so every doubtful case keeps the chunk.

## Who may decide

| Option | Verdict |
|---|---|
| Mark and sweep over all manifests | Finds everything, including the chunks of a killed gateway. It reads up to 2.9 billion manifests, and needs a fence against slow requests that have not inserted yet. Not built |
| Reference counts | A copy and its source are in different shards, so this needs a transaction across Raft groups. Not built |
| One owner at a time | Chosen |

From its commit, a chunk is owned by a `PendingChunk` value, which queues it when dropped. The volume
task creates the value, so a request that is cancelled at any await point, even before it hears of the
commit, releases its chunks with no error handling of its own. Ownership passes to the catalog just
before the first command that names the chunk is sent, not when the command succeeds: a command that
timed out can be applied later.

A copy needs no count, because it only shares chunks of a manifest and manifests are permanent. A
copied part carries a flag that keeps an abort or replacement from queueing its chunks.

UploadPartCopy must return the MD5 of the range, so it always reads. Storing the bytes again would
have been simpler, but the AWS CLI copies every file above 8 MiB that way, so nearly no copy would
have been free. A test copies 9 MiB both ways and asserts that under 10,000 bytes are written.

## Races with audit and repair

An audit that was planned before a release can find zeros. A grace period before deallocation would
make safety depend on time. Instead the state machine ignores damage inside released ranges, and a
release clears the damage that it covers.

A recovery can shorten a volume that ends in a hole, and the offset is then reused. A queued address
is therefore released only if its write epoch covers it, and holders refuse a deallocation from an
older write epoch.

## Absent holders

A gateway could track which of 6.7 million slot files are up to date, but would forget it at each
restart. Nodes already receive their released ranges at start-up, so they punch them again then, and
once a day. A gateway also [repeats the requests](bugs/missed-deallocations.md) that it saw fail.
