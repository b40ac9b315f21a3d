# Manifest copies that share a chunk

## Problem

The backfill stored one chunk for each key of format 1. In the default profile the shortest record has 1.5 KiB, mostly symbol hashes, so a key cost
72 KiB, an append on 48 disks and a commit. For 2.9 billion keys that is 214 TB (computed). The backfill had no progress, rate or pause.

## Result

The copies of a page of up to 1,000 keys share one chunk, and one command records them. Both programs upgraded a copy of the same cluster, once: the
format 1 fixture with 4,008 keys, nearly all of them files of 100 bytes, in the small profile on tmpfs.

| | 8d55c92 | Shared chunks |
|---|---|---|
| Chunks, each with its own catalog command | 4,008 | 9 |
| Growth of each of the 9 slot files | 2,052,608 bytes | 425,984 bytes |
| Bytes per key in all slots | 4,609 | 957 |
| The same in the default profile (computed) | 73,728 | About 710 |

A page took two chunks, because those of the small profile have 256 KiB. A key now costs 1.5 times its manifest, so a larger file with an inline time index costs
a few KB. The durations are not comparable: one program was a release build and the other was not, on an overloaded machine.

With every original copy overwritten and the catalog deleted, a recovery restored all 4,008 keys from the 9 chunks.

## Options

| Question | Choice | Rejected |
|---|---|---|
| When is a shared chunk unreferenced? | The copy index has a row per key, and a page of it never ends within a chunk. Nothing releases a copy automatically | A reference count, which a recovery would have to rebuild. The old row per offset, which the first key to get another copy would have deleted for all |
| How is a lost shared chunk replaced? | Its remaining keys are packed again in the same order. Without a change, the hash is the same, by which a recovery recognizes a released copy | A chunk per key, which restores the old cost |
| What happens before the activation? | The backfill waits | Keeping the old path, which that format cannot pause |
| Where does the total come from? | One pass over the summaries, stored with the cursor | A counter in every write, which existing shards would need that pass to initialize |

## Wrong guesses

- `Append` had a `class` field, so setting it seemed enough. Nodes ignored it.
- Honouring it is not enough either. The appends of a volume are ordered, so an upload would wait behind a background append, and a holder
  that is 3 s behind makes its gateway seal the volume. A node therefore promotes a background append when an ordinary one arrives for the
  same file, and after 1.5 s. This follows from the code; it was not measured on saturated disks.

## Reindexing without a revision

A revision of an unchanged file cost a manifest copy and a catalog row per chunk, only to record the index version. Skipping it needs more evidence than equal
series and times, because the rules of version 1 cannot split some of their own blocks. The gateway now splits every stored block by both rules during the one read of
the file. The cluster then has no record of an unchanged file, so the command keeps a local checkpoint.
