# Write path: failures, memory and write-once keys

A chunk counts only when all 48 holders have it, so any one node can stall a write. The gateway must
hide that from clients, in bounded memory. The rejected options below were reasoned about, not built.

## Failures

Every failure seals the volume and returns its uncommitted chunks to their requests, which submit
them to another volume. A retry hashes and encodes the chunk again. Keeping the fragments would
split one job that runs in the CPU cache into two, to speed up a rare case.

| Problem | Rejected | Chosen |
|---|---|---|
| A holder is paused | A short timeout fails every volume on an overloaded machine; a long one stalls ingest | Once all but `tolerance` holders have answered, the rest get as long again plus 3 s |
| The failure detector lags by seconds | Trusting it creates volumes on dead nodes, and completes uploads on them | Probe the holders before opening a volume, and before inserting a manifest whose upload began over 1 s ago |
| The first 48 nodes of a starting cluster are uneven across sites | Placing at once splits groups across sites, so their repair is not local | Until the first volume is open, accept a split group only after no node has come up for 5 s |

The initial design checks only the volume table before the insert. The probe is stricter: it also
catches a holder that was killed just before the completion.

## Memory and slow clients

A chunk reserves the size of its 48 records from a 288 MiB budget, from its first byte to its commit.
The body is copied once, into a pooled buffer whose slices go to the sockets. So 47 slow clients
could hold the whole budget.

- Reserving memory as bytes arrive deadlocks when every chunk is incomplete.
- Storing a short chunk makes the content hash depend on timing.
- Refusing slow clients makes no progress when all clients are slow.
- Chosen: a chunk that is incomplete after 1 s while the budget is exhausted continues in an
  unlinked temporary file.

Frames that are queued to a paused node keep their chunks' buffers alive outside the budget until
that connection closes.

## Repeats with other part sizes

The content hash depends on part boundaries, and CRC collisions are easy to construct; a test does
so. A second hash that ignores boundaries cannot be computed from unaligned parts that arrive in any
order. When size and CRC agree but the hashes differ, the gateway reads the stored object and hashes
it with the new boundaries.

## Measurements

One run of the dev build, with 60 nodes and 32 MiB PUTs from curl to one gateway. The 8-core machine
had a load average above 120, so the speeds say little. Every measured request succeeded.

| Writers | MB/s | Gateway CPU s/GB | Node CPU s/GB, background work included | Gateway peak RSS |
|---|---|---|---|---|
| 8 | 46 | 5.3 | 16.4 | 274 MiB |
| 64 | 52 | 5.2 | 13.8 | 366 MiB |

One PUT took 0.87 s beside 100 uploads limited to 20 KiB/s, and 0.82 s after they were stopped.
