# Checks across sites

## The problem

In the main scenario, the disks are the limit, and an outage multiplies their work. On the testbed, an aligned 4 MiB read takes 48 disk ms when healthy,
81 with a fifth of a site down and 146 with a whole site down. A lost run needs 7 others if it is the only loss in its group, and otherwise 32.

## Options

A queueing model gives reads/s at a p99 of 250 ms on 600 disks, in a lasting outage without cache, ingest or repair. For today's code it predicts 46, 77 and 143 disk ms, against the measured values above.

| Files of 50 to 120 MB | Healthy | 20 nodes down | A site down | Stored size |
|---|---|---|---|---|
| Reed-Solomon 32 + 16, depth 16 | 13,900 | 6,100 | 2,500 | 1.5x |
| Today: groups in sites, depth 8 | 12,300 | 6,700 | 3,100 | 1.5x |
| Today's code at depth 16 or 32 | 13,900 | 7,100 | 2,500 | 1.5x |
| Grid, depth 8 | 12,500 | 10,500 | 6,100 | 1.5625x |
| Grid, depth 16 or 32 | 14,100 | 11,700 | 6,900 | 1.5625x |
| Grid, depth 32, files of 50 MB to 2 GB | 15,400 | 13,000 | 7,500 | 1.5625x |

- **Deeper stripes alone** gain little, because a longer run is as much dearer to decode. In the main scenario at 650 reads/s on 60 disks, depths 8, 16 and 32 took 70, 57 and 63 disk ms, with a p99 of 186, 165 and 182 ms (one run each).
- **Groups across sites instead of within them** would send 5 bytes between sites for each repaired byte. With 1% of the nodes dying each week, that is about as much as all reads at year 10.
- **Two checks in each site**, or two groups of four, leave 4 dense checks, and do not survive 10 losses.
- **Both kinds of group** form a grid (Gopalan and others, "Maximally Recoverable Codes for Grid-like Topologies"). With 13 local checks, 10 slots can exceed the checks that cover them by 4 or 5, so 5 dense checks are needed.

| Search | Dense checks | Result |
|---|---|---|
| k = 32, 48 slots | 3 | Impossible in any field: 57,897 stopping sets are too large |
| k = 32, 49 slots | 4 | Impossible in any field: 210 are |
| **k = 32, 50 slots** | 5 | A random matrix had 12 fatal losses. After 57 redraws of single columns it had none. 159 of 300 fresh rows for one slot kept that |
| k = 32, 51 slots (1.594x) | 6 | The first random matrix had no fatal loss |
| k = 35, 54 slots (1.543x) | 6 | The same, but chunks would no longer be 4 MiB |

A separate program tested all 10,272,278,170 sets of 10 of [the check matrix](../crates/clast-codec/src/grid-32-50.txt), and found none fatal. With one check drawn anew, it found 39.

The search program also samples a million losses of each kind. Of 13 random losses, none was fatal for a matrix of today's shape and 12 for the grid; of a site and 6 more, 2.2% and 0.013%.

The first guess was that 1% of fresh rows would pass with 50 slots. The measured 53% is for a site group of 8, and was not measured for one of 9.

## Choice

50 slots: it keeps k and the chunk size, so both layouts can share a cluster, and it costs the least disk that does. None of the grid's speed was measured when this was chosen; [popular-files.md](popular-files.md) has the first runs.
The model's Reed-Solomon is today's code without local recovery.
