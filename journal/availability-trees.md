# Availability and wide searches at ten years

Availability read one catalog row per file and channel, so the extent of 27,000 channels got 413 once each had eight files. A search of one minute of all stations seeked once per
channel in each of 32 shards. Ten years are 2.9 billion files and 8.7 billion rows: 322,000 per channel, and 10,000 per channel and shard. With one gap a day, a channel has 3,650 spans.

## Where the summary lives

Only the last option was built. The other numbers are calculated.

| Option | Verdict |
|---|---|
| Join spans within each shard | A file's successor is in the same shard once in 32 times, so 97% of the rows remain |
| One row per channel, shard and time bucket | The extent of the network reads at least 864,000 rows, and cannot count spans without the files' edges |
| A linear sketch of span edges in each shard, in whose sum continuations cancel | It needs exactly equal edges, which jitter breaks. Its size follows the gaps: 3,650 cells in each of 864,000 rows |
| Shard the files by station | A file can have many stations, and stored keys cannot move |
| Summaries in the gateways' memory | A restart reads 8.7 billion rows |
| Update a home shard before the acknowledgement | Every upload depends on a second group, and a crash between the two still needs a queue |
| A queue in the file's shard, and a home shard for each station | Chosen. The queue is written with the rows, so an upload makes no further call |

A query could add the queued rows to the summary in memory. It applies them instead, with the code of the background task. That is one mechanism, and it cannot count a row twice.

## What the home shard stores

A list of joined spans cannot be taken apart again. An exclusion, `asof` and the latest upload within a window all need the files. So the home shard keeps every file's spans, in the leaves of a tree, and the
nodes are only summaries of them. Spans are only added and an exclusion has a version, so updates commute, and no summary is ever edited: it is computed from its children.

Today's rows depend on file boundaries wherever spans overlap, because equal spans count once and a continuation joins the first candidate. Defining that away would have changed cited answers. Instead a query
uses a summary only where it cannot differ, and descends elsewhere. Then it calls the same function as the search of each file.

| Option for overlaps | Verdict |
|---|---|
| Every node with an overlap makes queries descend | With one repeated record a month, the network's extent reads 27,000 x 120 paths |
| A parent descends into its children when it is updated | An update can take time for the channel's whole history, inside a Raft command |
| A node lists four spans at each end, and counts the others | Chosen. An overlap changes which spans are joined, but not their number. If one reaches a counted span, the node has no summary |

The leaves also bound each span's distance to a continuation. That removed the known issue of slow channels with a fast band code, and the search of 36 hours around short windows.

## What can make it wrong

| Event | Protection |
|---|---|
| A supersession reaches the tree before its successor | The successor's queued rows are applied first |
| A recovery removes files from one shard, whose spans are in all others | It ends the generation, and all trees are built again |
| A home shard returns from a backup that lacks no file | Shard positions count only reservations, so they miss it. Each source records the home's update count when it dequeues |
| Only `cluster` still has a withdrawal | The query passes the withdrawn keys to their shards, which compare them |
| A file is excluded because its index is unreadable | Its exclusion is applied without its spans, and it stays queued for queries of the past |

## The index by time

One table ordered by time slot and then by name would have replaced the old one. Slots as long as a file make a station's open-ended query seek once per file of the archive, and slots of 16 files make the network's minute read 16
times its answer. So the rows are stored twice. The second copy also gives each file's rows, which a correction must queue.

## Tests

The seeded property passed for 1,800 seeds with 1.56 million rows, of which 60 seeds run by default. Its files arrive late, twice and out of order, with jitter, overlaps and drifting rates, beside corrections, rebuilt indices, failed and
delayed commands, and recoveries. It leaves out spans of a single sample beside overlaps, and gaps within 0.01% of the tolerance, where a summary may join other spans than the files do.

Six conditions were disabled in turn, and the default seeds found each: overlaps (seed 1), a neighbour of counted spans in a query and in an update (41), drifting rates (5), the version of an exclusion (5) and `asof` (0).

## Measurements

docs/waveforms.md has the table and the commands. The machine had a load average of 250 to 480, so these are CPU times, with 1.3 million files. Each line is the gain of one index by itself.

| | Before | After |
|---|---|---|
| Index by time: a minute of 9,000 stations | 26.7 s | 0.39 s |
| ... of 1,000 stations | 2.7 s | 0.12 s |
| ... of 32 stations | 119 ms | 89 ms. With a tenth of the files it lost, 83 ms against 36 ms, so 32 is about the threshold |
| Trees: the extent of 27,000 channels | 413 | 0.28 s |
| ... of a station's ten years | 413 | 29 ms |

The benchmark had stopped working before this change. No process believes a leader without a follower, so groups of one voter were never found.

## Ten million files

Two voters of that size did not fit on the disk, so the benchmark now runs one copy of each state machine behind an emulated delay, and its manifests have no chunks. docs/waveforms.md has the table.
No query's time grew by half from a tenth to the full size, except the list of all spans, whose answer grew sixfold. The CPU time of the search doubled, to 0.41 s. The first run had the busier machine, which flatters the comparison of times.

The derived rows seemed to double the catalog. That figure included the Raft logs and tables that awaited compaction. Without logs, 1.03 million files took 285 MiB before the build and 722 MiB after it.
The 10.3 million took 9.8 GiB at the end of the build and 6.6 GiB two minutes later, of which the other tables are about 2.8 GiB if they scale. That is 0.4 kB per file, so the encoding was left alone.

A profile of the load and the build was flat, mostly in the storage engine's iterators and the allocator. A row costs 130 µs at the tenth.

## While the trees cannot answer

The search of each file looked 36 hours around a short window only for band codes of slow rates, and less far if that exceeded its limit. So it could omit a span.

| Option | Verdict |
|---|---|
| Shards filter rows by their sample rate | The row of a file with gaps has none, so about three files per channel would need their index |
| Shards return the nearest row of each channel | 1.7 million rows for the network, and not exact with several rates or qualities |
| Search 36 hours for every channel, or refuse | Chosen. A short window of more than about 250 stations gets 413 until the build ends |

The build's rate is a setting per shard, because the thread that it competes for is per shard. The backfill's setting would have meant a week at year 10.

## What is left

- **A query waits for the queued rows that concern it**, at 5,000 to 8,000 rows a second in each shard. It now passes the rows of other channels 65,536 at a time instead of 2,048, which was not timed. A query and the background task also apply the same rows side by side.
- **A build starts at the same station in every shard**, so all first load one home shard, which can then get more than the rate limit.
- **The recovery of one shard rebuilds all trees.** With a checkpoint of that shard, only its changed files and its stations would need that.
- **A window on the whole network** reads both edges of every channel: 6.4 s of CPU for 27,000 with 13 days. Older channels add up to two more levels.
- **`limit` applies at the gateway**, so a `query` of over a million spans gets 413 despite it.
