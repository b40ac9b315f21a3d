# The disk cache

## Problem

Ten minutes of 9,000 sensors are 280 GB, which no memory cache holds. In 0.2.0, each repeated read of a set five times the memory caches cost
179 disk ms and 3.6 MB between sites.

## Why not foyer

I read foyer 0.22.6 and did not build with it.

| Need | foyer |
|---|---|
| A hung disk costs only time | Its `psync` engine uses `spawn_blocking` without a timeout, so it would need a runtime of its own and a wrapper |
| A scan evicts nothing | The disk tier reclaims whole blocks, in FIFO order or by their share of invalid data. The admission filter would be ours anyway |
| Short reads | An entry is read and replaced whole, so it would have to be one symbol, with eight times the index |
| Few dependencies | 24 new crates, with the C libraries of zstd and lz4 |

The file system allocates the space instead, and an index in memory chooses what to evict.

## Design

- **One sparse file per run**, with a record for each chunk of the stripe. A 4 MiB read opens four files, and a time query stores and reads one record.
- **Each record has its chunk's 32 symbol hashes**, which add 0.8%. The manifest authenticates them, so the cache needs no key, checksum, journal
  or sync. A MAC would be shorter, but would make I6 depend on a secret.
- **A full cache admits a run at its second miss.** At 5,000 reads/s, each of 12 gateways would otherwise write 150 TB a day to its SSD. The price is
  that a new popular set is fetched at least twice by each gateway.
- **Slowness is judged by the oldest pending read.** A breaker that opens for a fixed time after a timeout would send all load to the nodes when the
  gateway is short of CPU. This way a saturated SSD keeps serving what it can.

## Replacement

The first index used `quick_cache`, with 70% of the capacity for hot runs. A new popular set larger than the other 30% was evicted before its
first hit, and the ghost history was too short to promote it, so stale runs stayed. A model with room for 1,000 runs compared the options:

| Policy | Fewest hits in the sixth pass over 600 new runs | Hits per loop over 1,500 runs | Of 600 idle runs, those left after two scans of 2,000 |
|---|---|---|---|
| `quick_cache`, hot 0.7, ghost 0.5 | 51 (40 trials) | 992 | 402 |
| Hot 0.7, ghost 1.0 | 511 (1,000 trials) | 639 | 402 |
| Hot 0.4, ghost 0.5 | 600 (40 trials) | 875 | 199 |
| LRU with admission by recency (chosen) | 600 (1,000 trials) | 1,000 | 0 |

A smaller hot share only moves the fault to larger sets. The chosen policy admits a run if its previous miss is more recent than the last access of
the LRU victim. New sets of 400 to 900 runs then hit from their third pass. A single scan evicts nothing, and a repeated scan evicts only runs that
were not read during a whole pass, which is the last column. The testbed figures precede this policy.

## Wrong guesses

- `quick_cache` 1.0 documents that `on_evict` is not called for a replaced value, but calls it. Every file that grew was deleted at once, so a run that
  had been read in part was never cached. The end-to-end test of partial reads found it.
- The first version stored what a read fetched after bypassing a slow disk, which adds writes of data that the disk already has.

## Measurements

[figures-with-48-slots.md](figures-with-48-slots.md#popular-data) has the figures. Their build preceded both fixes above and the
[probing of suspects](active-volumes.md#restarts). In it, a read that bypassed the cache rewrote its runs and thereby deleted them. That and the
bypasses themselves probably explain the lower hit rate of the closed loop, at 46% steal time, but no later run has confirmed it.
The cache has not been measured on a real SSD.
