# Time queries over long links

Version 0.2.0 took 266 ms for one station and 11.6 s for 1,000 on the testbed, and refused most of 100 concurrent wide queries.
docs/waveforms.md has the current figures. The changes were measured together; the gain of each is counted, not timed.

| Step | Before | After |
|---|---|---|
| Marks and access | Two round trips before the search | Beside the whole query, which is repeated if they changed |
| Search of one station | 32 requests per query | 32 per batch, and a batch per 60 ms under load |
| Search of 1,000 request lines | Two requests per shard in sequence, and a seek per line | In parallel. Sorted lines between the same two rows share a seek |
| Manifest and index of a three-channel file | Up to three lookups and three reads, 16 at a time | One of each, 256 at a time |
| Index of a 50 MB file, about 9 KB | 32 disks, because even a short chunk has 32 symbols | About 7, with padding to 0.1% of the file |
| A block of a 1 MB file | 64 KiB on about 3 disks | 16 KiB on about 1.5 |
| Reads in flight | 32 per query, with no common limit | About 400 disk requests per gateway, fewer under congestion |
| No memory for a query | 503 | It releases what it has, and queues for twice as much |

## The shard fan-out

| Option | Verdict |
|---|---|
| Batch the searches of a gateway | Chosen. It needs no new message, so it works during an upgrade |
| Cache rows, and validate them by each shard's log index | The validation is the same fan-out |
| Leader leases | They remove the confirmations, but make safety depend on clocks |
| Each publication raises its shard's index in `cluster`, which a query reads anyway | It would remove 32 of the 33 confirmations, at the price of a further commit in every upload. Not built |

Batching was expected to bring the CPU time at 64 concurrent queries near 8 ms. It was 41 ms. The nodes used 3 cores with one query in flight,
11.5 with 64, and 14.2 at 5,000 queries/s. That fits 33 leaders that each send 22 heartbeats per round trip, or 24,000 calls a second, but no profile
confirms it. The last option above is the way to the target.

## Wide queries together

The first run with 300 clients of one window took 21.7 s, with 16 cores busy on the nodes and 91% of the machine. That is about 36 µs per request line and
shard, if the searches explain all of it. Small queries beside it had a p99 of 838 ms, and load shedding refused 4 of them. A local test then showed that it
also refused wide queries with small answers. Two changes followed:

- Searches that wait for a shard share a request if they are equal after rounding their times outward to 275 s. Different lists of stations share nothing.
- A refused read of an admitted query joins the queue of large reads.

Neither has been measured on the testbed. A run with 100 files of 50 MB at 51 kB/s returned correct answers for one station and for all, but reached its
time limit before it reported any figure. So did the run of the previous build on the same VM.
