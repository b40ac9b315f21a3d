# Stated time ranges

Only miniSEED had a time index. DAS and other high-rate data is HDF5, Zarr or SEG-Y, whose times are in attributes without a common convention, so the uploader states them.

## Where the range is stored

| Option | Result |
|---|---|
| An attachment, like the miniSEED index | A copy shares its source's attachments but may replace its metadata. A recovery would need the attachment's volume, and an unreadable one blocks all queries of the bucket |
| Only the user metadata, parsed by the state machine | No new field, but a time parser becomes part of what a logged command does, and objects stored before the activation would be indexed by some paths and not by others |
| **A parsed field of the manifest** | Chosen. The MAC covers it, and its presence requires the format. `store_manifest` derives the rows, so copies, revisions and recoveries needed no code |

The names start with `clast-index-`. Plain `source`, `start` and `end` are likely to be in use, and their uploads would begin to fail validation.

A repeated upload normally succeeds and keeps the first metadata. With another range, that would acknowledge a file that no query of that range finds, so it gets 409.

## Which tables

Rows with a reserved network code in the existing tables would have reused the search. But every reader of those tables (dataselect, both availability paths, the trees and their queue) would need a filter, a
query of `net=*` would pay for the DAS rows, and that search returns everything or fails at 200,000 rows, in no order that pages could follow. So the ranges have two tables of their own. They share the levels,
the patterns, the exclusions, the final times and the pending changes with the secondary rows.

## Which order

A page merges the levels by start and key. By source, that takes three seeks for each matching source; by time, it examines all sources' rows in the window. No rule on the pattern alone tells which is cheaper: `DAS.*` can match
2 sources or 9,000. A shard therefore alternates between both, at 16 rows for each seek, and stops when either finishes.

The gateway asks each shard for its share of the page plus three standard deviations, and cuts the page at the earliest position at which a shard stopped. Asking each of 32 shards for a whole page would read 32 times the answer.

## Supersessions between pages

A successor can sort before the cursor while the old file sorts after it, so that the query would return neither. Running later pages `asof` the first would prevent that, but costs a command in every group and up to 1 s, and a slow
clock would drop acknowledged files. The cursor instead has the time of the first page, and later pages keep the files that were superseded after it. Only that rule depends on the gateways' clocks.

## Measurements

All are of a development build (optimization level 1), on a 32-core machine with a load average of 250 to 450. [time-ranges.md](../docs/time-ranges.md#cost) has the searches of a large catalog.
Only a pattern that is selective after a wildcard grows with the catalog, until its scan by time costs as much as a seek for each source. The ratio of 16 rows to a seek is an estimate, and was not tuned.

`benchmarks/commands.py --workloads time_ranges --file-count 1000`, on 60 nodes, in one run with medians of 5:

| | HTTP | `clast find` |
|---|---|---|
| 1 file | 58 ms | 183 ms |
| 1,000 files | 73 ms | 237 ms |
| 1,000 files, `asof` | 168 ms | 383 ms |

`clast put` of those files took 51 s without ranges and 55 s with them; on 12 nodes with the small profile, 24 and 41 s. The load changed by more than that between steps, so the cost of a range at the upload remains unmeasured.
