# A minute of 1,000 stations from cold disks

The target is twice the time that the query's seeks and bytes need. With a file of 0.5 MB per station and 60 disks, one seek per channel and 26 MB need 0.40 s. **The target is missed.**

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

Files of 50 MB at 51 kB/s were not measured. Their minute is 3 GB, and by calculation their indices add about 7 seeks to the 4 or 5 of each station's data.
During these queries about 80 MB/s crossed between sites that did not follow the queries' bytes. Its source is unknown.
