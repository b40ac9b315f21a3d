# Damaged replicas

## The problem

One flipped bit in a sealed journal of one voter made it answer 404 for 343 acknowledged keys once it led. A flipped bit
in a leader's table gave 503 until a restart, and damage to most other files kept the node from starting.

The source of fjall 3.1.14 and lsm-tree shows why:

- A journal is truncated at the first record that cannot be parsed, sealed or not, and the next one is replayed.
- No checksum covers a batch's sequence number, which decides whether the batch is replayed and which write wins.
- `current` has a checksum of the version file that is never read, and a count in that file sizes an allocation.
- A failed compaction poisons the database without saying whether it met a bad checksum or a full disk.

## Detection when a store is opened

| Option | Verdict |
|---|---|
| Hash the whole state | Reads 117 GB at each start |
| A hash chain in one row | The batch after a gap overwrites the row, so the gap does not show |
| One row per batch, deleted below a flushed watermark | Needs fjall's hidden flush position, and a tombstone per batch |
| A ring of 2^18 batch numbers in each keyspace | Chosen. It covers all unflushed batches, and 0.2.0 ignores the rows |
| Parse the journals first | Chosen too. It sees reordered batches, works on stores of 0.2.0, and keeps the evidence that fjall would truncate. It cannot see a missing journal, which the ring does |

Neither tells a damaged end of the last journal from a torn write. A `watermark` file does. Syncing it would double the
fsyncs of a commit, so it is only written. That makes it a lower bound after a power loss, and exact while the page cache
that took the write exists.

The first version compared boot IDs for that. But a file system that shuts down discards its dirty pages and is mounted again in the
same boot, so a damaged voter could understate what it had acknowledged.

| Proof that the watermark is exact | Verdict |
|---|---|
| Sync it with every commit | Doubles the fsyncs, for the sake of a cold start with many damaged voters |
| Sync a bound that runs ahead of the log | No intact log would reach the bound, so the voter would never count |
| The mount ID of `/proc/self/mountinfo` | It is reused after an unmount |
| `STATX_MNT_ID_UNIQUE` | Chosen. It needs Linux 6.8, and changes with the mount namespace, which only costs availability |
| Sync it with a `final` mark when the replica shuts down | Chosen too. It covers damage found at run time and clean restarts on any kernel, even across a reboot |

## What a damaged replica does

Removing every damaged replica at once is simple, but the first scrub after an upgrade could then take a majority. A bad
block in the state leaves the log intact, so such a replica keeps voting, and the leader rebuilds one at a time. If it
cannot apply an entry, it stops applying and still stores the log.

A replica with a gap at open cannot do that, because the gap may hide a membership. Its empty replacement keeps its IDs and
the watermark's last log ID, and counts in a cold start only if an intact log is that advanced. It refuses `Initialize`,
which would otherwise create an empty group under the first voters' IDs.

A row that passes its checksum but cannot be decoded in a query is not treated as damage. A bug would do that on every
replica, and each new leader would step down in turn.

## Comparison

An incremental hash of the writes would not see what a disk lost, so rows are read. A log entry fixes the applied index.
An RPC that names a future index would also work before format 2, but an idle group never reaches that index.

Five of nine voters with different gaps have no majority for a small state, so ranges are narrowed. They must not be
rebuilt from a leader whose own gap comes later in the key order, because its copies would then outvote the correct
replicas. Rebuilds therefore wait until the leader has been compared in full.

Merging the readable ranges of replicas that are all damaged was not built. It needs all 23 to fail between two scrubs,
and `cluster recover` covers it.
