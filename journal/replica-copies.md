# Copying a replica

A snapshot was a stream of uncompressed rows from a view on the leader. It was 3.5 times the size of the tables, usually crossed sites, and started over after any failure.
At ten years a replica has over 100 GB. The view also kept every later memtable of the leader in memory.

## What the libraries allow

These follow from the source of fjall and lsm-tree 3.1.14 and openraft 0.10.2.

- fjall cannot add a foreign table to a database. Tables carry the sequence numbers of their own one, and the replay of the journal depends on those.
- It can ingest sorted rows into a keyspace, any number of times, and each ingestion is durable by itself.
- A snapshot lasts only as long as its process. lsm-tree can open a directory of hard links to tables as a tree of its own.
- openraft assumes that the follower has the last entry of the leader's snapshot when `full_snapshot` returns. It does not care how the follower got there.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Table files | The target must close its store and take over the source's whole database, log included, even if it is a running voter. Obsolete rows travel too |
| Compressed rows from a view | No resumption after a restart of the source, and its memory grows with every write |
| Rows from short views, and then the log | Commands cannot be applied to a state whose ranges are from different entries |
| The source writes the stream to a file | It needs the replica's size on disk, and a view for as long as that takes |
| An export on every voter, at one log entry | A copy would survive the loss of its source, but all 23 voters would keep their replaced tables |
| **Compressed rows from hard links on one source** | |

## Decisions

- **The source also supplies the log after its export.** A new leader has only its usual 5,000 entries, so the copy would have been useless to it.
  The target appends them under the leader's vote, and only up to an entry that the leader has applied. They are then entries that the leader could have sent.
- **The leader requests single steps, and has no state.** So there is no task on the target to supervise, and a deposed leader stops driving it.
- **A restarted learner stays in the membership until its node has a new ID.** It used to be removed first, and a node that is in no membership deletes its replica.
- **A failing source is awaited for as long as its rows have taken.** That wastes at most as much time as starting over at once would.
- **No message releases an export.** The first version had one. But if the leader has purged its log meanwhile, it asks for a later entry right after the copy, and the source must still have that log.
- **A purge removes at most 20,000 entries.** Up to 2,000,000 become obsolete at the end of a copy, and appends wait for the batch.

The old stream remains for the time of a rolling upgrade, in both directions. It can be deleted once `OLDEST_RUNNING` reaches the format of exports.

## Measurements

`cargo bench --bench metadata -- --shards 1 --files 200000 --volumes 100 --nodes-per-site 30`, as a test build with its stores in memory, on an overloaded 32-core machine. One run.

| Files | The source's tables | Rows sent | From the drain to the new leader | Writes meanwhile |
|---|---|---|---|---|
| 20,000 | 40 MiB | 25 MiB | 2.8 s | 304, none failed, slowest 80 ms |
| 200,000 | 530 MiB | 243 MiB | 18.6 s | 2,062, none failed, slowest 120 ms |

The tables had just been loaded, and include the log and obsolete rows. The old stream was not measured again on this data.

With a release build and the nine processes of [the memory measurement](leader-memory.md), one follower was wiped after 300,000 PUTs. It received 90 MiB from its own site
in 5.1 s, and then had 96 MiB of tables. The other followers that had never led had 103 to 124 MiB. The rate limit would have allowed 1.4 s.

The source's node had been the leader, still had 44 threads, and grew from 166 to 345 MiB. Each chunk is probably built on another of those threads, whose allocator keeps the
4 MiB. That is not confirmed or fixed. One thread for each export should remove it.
