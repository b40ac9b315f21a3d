# Checkpoints: a shard is recovered in time for its own files

## Problem

A manifest copy is stored wherever its gateway was writing, so the recovery of one shard audited every volume and read the copies of all shards. It also compared each with its open shard, and
then checked every manifest of the archive. At 525 files/s, 2.9 billion files take 64 days, during which the shard's keys and all listings get 503.

## Options

Only the last one was built. The sizes are calculated, for ten years.

| Option | Verdict |
|---|---|
| Store a dump of each group's rows, and use it as the survivor | Each round writes 4 to 7 TB, and old ones must be released. It trusts the tables of one voter. It must agree with the volumes about the instant at which it was taken, although a key is reserved, copied and published in three steps. Its open uploads and release queues are exactly what has lost data before |
| Export each shard's changes since the last export | Needs a change log in every shard, and misses a copy whose key was still pending |
| One volume for the copies of each shard | Every gateway keeps 32 more volumes open, and a recovery still seeks for each file |
| Store the result of the scan, sorted by shard | Chosen |

A committed record never changes, and its address has its write epoch. So "these records contain these copies" stays true, whatever happens to the shards. A recovery passes those copies to the function
that the scan uses, and scans the other records. Open uploads, pending keys, open volumes and corrections need no rule of their own: a copy is in a covered record or it is not.
Checkpoints only add to each other, so none is too old, and a lost one costs the scan of its own records.

| Case | Rule |
|---|---|
| A revised manifest adds rows to the shards of its chunk hashes | It is in a section that every recovery reads. After `waveform reindex` of a whole archive, that is most of the archive |
| A copy or an index is unreadable, or a copy has several segments | Its record stays uncovered, and each pass tries again |
| A copy is released or undecodable later | The recovery ignores the checkpoint in every range that the volume table does not show as ordinary |
| The index format changes | A checkpoint has directories and no rows, so a recovery derives them as the scan does |
| A chunk of a checkpoint is marked as unreferenced | The searches for references do not know checkpoints, so the kill of their gateway can cause this. The next pass frees and rebuilds it. A table of their chunks would only have saved that work |

## Measurements

[docs/sizing.md](../docs/sizing.md#recovery-of-a-shard) has the table. The scan and the check were timed separately: checkpoints give the whole gain in the former. Checking only the restored shard
is in both columns there, and was not measured alone.

A command for many manifests was planned, and not built. With 1,024 single commands in flight, a file costs 1.4 ms of CPU on seven voters and the command together, and the voters would still have to apply each.

## What is left

- **A recovery of `cluster` uses no checkpoint.** It must audit every volume for lost releases anyway, but could skip the reads of covered copies. The copies would have to be restored after those audits, which find the released ones.
  Without a survivor, the descriptors would have to be in the volumes too.
- **The scan runs in one process.** After a checkpoint it has at most 12 hours of writes, or 400,000 files, so it was not spread over the gateways.
- **A current survivor gains nothing.** Every copy of its shard is restored again. Checkpoints could record the shard's position, and be skipped if the survivor has passed it and had no pending key.
- **All availability trees are built again.** The lost shard was the home of 1/32 of the stations, for which every shard must queue its rows again; they are ordered by name, so that is 1/32 of the work.
  The other trees stay valid only if the shard has regained every file, which a recovery without losses shows. Its rows must then be queued with versions above the lost ones.
  That is not enough: a row that a rebuilt index has replaced stays in its tree if the lost queue had its deletion, so each home shard would also have to count the rows that are sent again.
  It was not built. The lost shard must still send and receive a shard's worth of rows, so the time without trees would stay; only the other shards' CPU time would fall. With 8 times the archive and the same shard,
  the recovery took 1.4 times the CPU time, and the trees 9 times.
