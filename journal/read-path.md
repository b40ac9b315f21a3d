# The read path

## Problem

A whole-chunk read waits for the slowest of 32 nodes, so with one paused node in 60 about half of all reads would wait for
it. MinIO's p99 is 25 s in that case. Reads must route around dead, paused and lying holders within a 250 ms p99, without
making an overloaded cluster worse, and in bounded memory.

## Decisions

These were settled by reasoning; the rejected options were not built.

| Question | Options | Choice and reason |
|---|---|---|
| Choosing rows | Three rules (one coded row, the 7 neighbours, any 32); one cost order given to the solver | One order: already fetched, the symbol's own group, unit rows, coded rows, suspects. The three rules follow from it, and so does the case with no unit row, where a small read still needs only 7 fragments |
| When a request is late | Its age exceeds a threshold; the read has received nothing for that long | The second. Under load the last of 32 responses is often old, but its neighbours are still arriving |
| Hedge delay | Fixed; mean and deviation; a percentile | Twice the running p90 plus 15 ms. A few very slow nodes inflate a deviation, and they are the ones to hedge around |
| Overload | Hedge whatever is late; hedge only if that replaces every late slot, from a token bucket | The second. If all 32 are late, 16 more requests cannot finish the read. After a burst, hedges are at most 4% of needed symbols; a read that has had no response for 1 s hedges regardless |
| Closing a breaker | Let a real read try; a background trial | A trial, so no client pays for a node that is still paused. It must answer within the hedge delay, so a slow node stays out |
| Nodes marked down, damaged ranges | Exclude them; use them last | Last. Everything is verified anyway, and a read succeeds the moment enough nodes are back, before the failure detector knows |
| Cache unit | Chunk; symbol | Symbol, so that a 64 KiB read does not fetch 4 MiB. The cache library's per-key single flight would split a chunk between concurrent readers, each of which might need 32 fragments to decode its part, so a read claims all its symbols in one step |
| Checking helper fragments | Each on arrival; only after a mismatch | After a mismatch, by tag. The decoded symbol is hashed in any case |
| Delivery | Each symbol as it is verified; a chunk at a time | A chunk. An unreadable first chunk is then a 503 and not an aborted connection. The cost is that a symbol may have left L2 when it is written to the client; that has not been measured |

## What failed

The first version checked only the first chunk before the response headers. With 17 of 60 nodes killed, a 13 MiB object
lay in one volume that was still readable and one that was not, so the client got an aborted 200 and not a 503. A read whose
later volumes have suspect slots now waits for its first read-ahead, and reads one segment from each volume that has more
suspects than the tolerance. Healthy reads wait for nothing more. A failure that the gateway has not yet seen can still
abort a long response.
