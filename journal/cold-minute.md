# A minute of 1,000 stations from cold disks

The target is twice the time that the query's seeks and bytes need. With a file of 0.5 MB per station and 60 disks, one seek per channel and 26 MB need 0.40 s.

The guess was that the gateway's limit of about 400 disk requests, which shrinks under congestion, leaves the disks idle. A build whose limit could be changed at run time ran
`fdsn-cold --catalog-shards 32 --data-gibibytes 0.5 --time-dilation 4` once, on a busy 32-core VM. Each line is the median of three queries, with cached manifests and no data cache. `d` is the congestion delay.

| Limit; cost of a read | Time | Seeks | Utilization of the disks: mean; highest |
|---|---|---|---|
| As today; 1 + d / 25 ms | 1.83 s | 3,295 | 29%; 77% |
| Three times that; 1 + (d / 40 ms)^4 | 7.7 s | 3,144 | 6%; 18% |
| Eight times that; nearly constant | 1.34 s | 3,118 | 34%; 74% |

The steep cost was meant to fill the disks for one query and still protect them from many. It failed, probably because a read's cost is fixed when it joins the queue: a thousand waiting reads keep the cost of a short peak.

Nothing was changed, because the limit is not the main cause. The query makes hardly more seeks than the 3,000 of the bound, but the busiest disk gets over twice the mean, and is busy for three quarters of the time even today.
These files are in a few volumes, of whose 50 holders only 32 have unit rows. Removing the limit gains 27%, and gives up the protection of small reads. More volumes, or detours around the busiest disks, are what the target needs.

## The order of the reads

That diagnosis missed the main point. The files of one time were uploaded together, so they are close to each other in a few volumes, and a disk holds only about 9 MB of all of them. In the order of the answer, consecutive reads of a
disk were in different slot files, and each was a seek. A query now sorts the reads of all batches that it starts together by volume and offset.

| Per query, in one run each | Seeks | Disk time | Highest utilization |
|---|---|---|---|
| Before, with clocks slowed 6 times: first; repeated | 3,867; 4,473 | 37 s; 42 s | 54% |
| Sorted, as a test build with clocks slowed 8 times | 399; 202 | 6.2 s; 3.0 s | 6% |
| ... and with one admission queue instead of the limit above, slowed 16 times | 256; 308 | 3.6 s; 4.5 s | 37% |

The first two runs took 2.3 to 3.0 s on an overloaded machine. The last took **0.44 s**, and 0.50 s when repeated, and passed the testbed's checks of the processors. The two changes were not timed apart. The gain needs files that are near each other: reads that are scattered over many volumes cost as before. Files of 50 MB at 51 kB/s were not measured.

## The traffic between sites

An answer of 26 MB reads 114 to 163 MB, because index blocks and symbols of 16 KiB are rounded outward in turn, and five sixths of that cross sites. The rest does not depend on queries: an empty cluster with 32 shards sent 12 MB/s in real time,
and about 5 MB in each real second with slowed clocks. TCP retransmitted 2% of it. It is spread evenly over thousands of connections, in messages of about 2 kB.
On a small cluster, `strace` showed mostly the leaders' polls of their voters, and heartbeats. Those explain about 5 MB/s at this size. Why the rate hardly falls with slowed clocks is **still unknown**; the machine was overloaded in every run.
