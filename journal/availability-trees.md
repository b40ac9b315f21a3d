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
