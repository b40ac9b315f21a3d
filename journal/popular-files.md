# Popular files saturate single disks

## The problem

With the grid, a read at full size takes 41 disk ms instead of 62, and 10,000 reads/s keep the disks 68% busy. The p99 was 285 ms all the same, because a few disks were 100% busy.
Half of the reads follow Zipf's law over 253 *files*, and a file is on 32 disks. The first file has 6.5% of all reads, which alone is about 70% of each of its disks; the second adds
about 40%, and the third 25%. A disk with runs of two such files is saturated.

All runs below have emulated disks and links and slowed clocks, on a 32-core machine.

## The cache kept the wrong runs

A gateway's 128 MiB hold about 48 runs, which is a file and a half. A run of the first file recurs every 500 requests, and the cache remembered only 64 evicted keys. Moka's TinyLFU was
not tried, because its history is also sized by the entries. The cache now scores 8,192 absent keys too, with a half-life of 128 requests for each entry.

`main --tenth --rate 1200`, slowed 4 times on an idle machine, with `d3296eb6` with and without the change, alternately:

| | By recency | By frequency |
|---|---|---|
| The cache's share of the symbols, % | 6.5, 6.5, 6.6 | 10.9, 11.0, 10.9 |
| Disk ms per read | 42.3, 42.7, 43.4 | 41.0, 41.3, 40.8 |
| p99, ms | 436, 403, 512 | 332, 354, 348 |
| Refused reads | 12, 16, 175 | 2, 0, 0 |

## Detours

A cross group replaces a run by 5, so taking a tenth of the reads off the ten busiest disks adds about 2% to all disk work. A fixed threshold would do the same to every disk in a general overload, and multiply it.
In an M/M/1 queue with the delay T, one more request costs all requests T^2 / service time. A read therefore goes around a disk if its T^2 exceeds the sum over the disks that replace it. The delay counts only
if two reports in a row have it, and it decays with the report's age; otherwise all gateways would avoid the disk for the second in which a report is valid.

`main --full-size --rate 10000`. Compilers and tests ran beside the first two runs and part of the third, and the testbed's threads waited at most 0.05 ms per timeslice for a processor:

| | Without detours (`db767924`), slowed 18 times | With them (`7405db56`), slowed 16 times, two runs | Limit |
|---|---|---|---|
| Result | Fails | Passes; fails | 20,800 reads/s: 580 disks at a seek and 4 MiB for each read |
| Reads: median, p90, p99, ms | 77, 176, 285 | 79, 161, 249; 78, 161, 251 | 43: a round trip, a seek and 1 MiB |
| p99 of the worst second; refused reads | 729; 62 | 307, 297; none | |
| Fastest 90%, ms: disk queue + service + link | 36 + 16 + 31 | 35 + 16 + 31; 38 + 16 + 28 | |
| Slowest 1%, the same, and waiting for a failed holder | 197 + 15 + 103 + 13 | 183 + 15 + 71 + 10; 199 + 15 + 67 + 10 | |
| Share of the slowest 1% that five nodes caused | 48% | 27%; 35% | |
| Runs per read: direct, local recovery, hedge | 2.34, 0.15, 0.00 | 2.32, 0.16, 0.08; 2.32, 0.17, 0.09 | 1 |
| Disk ms per read | 41.1 | 42.0; 42.4 | 27.9 |
| Each disk busy: p10, median, p90, highest, % | 50, 70, 88, 101 | 53, 71, 88, 99; 53, 72, 90, 100 | |
| Between sites; server CPU, per read | 3.6 MB; 10.5 ms | 3.7 MB; 10.8 and 12.1 ms | |
| Uploads: median, p99, s | 1.1, 6.3 | 1.1, 6.0; 1.1, 8.3 | |
| Repair of 1.6 GB, from the failure: half, 90%, all, s | 11.6, 15.2, 19.3 | 11.8, 14.9, 17.3; 12.5, 16.1, 19.1 | 5.1: the delay, and writing the slots |

No run had a wrong byte, a lost file or a failed upload. The slowest reads were last because their disks had more work. Why the last repairs were last was not examined.

At a tenth, slowed 6 times beside other work, one run each: 1,100 reads/s pass with a p99 of 227 ms, and 1,200 fail with 295 ms. Without detours, 1,000 had passed with 247 ms on an overloaded machine.

A further run at 9,000 reads/s, slowed 14 times, **failed with 8,042 refused reads**. A clean build of the project ran beside it, and all refusals fell in the five seconds in which the machine was at least 93% busy,
two of them before the failure. One of those seconds had 52,000 retransmission timeouts, against under 400 before. The testbed did not reject the run, because it checks the mean wait for a processor over all of it.
Repeated with the machine 40% busy, the same command **passed**: a median of 65 ms, a p99 of 195 ms, 268 ms in the worst second, no refusal, and the repair done after 17.1 s.

## Outages

`main --tenth`, slowed 4 times on an idle machine. `d3296eb6` has the grid and the new cache, and no detours:

| | `--lasting-outage --rate 1000`: `3f7d973d`, one run | `d3296eb6` | `--whole-site --rate 550`: `3f7d973d`, one run | `d3296eb6` |
|---|---|---|---|---|
| p99, ms; refused reads | Fails; 3,197 | 207, 199, 208; none | Fails; 1,377 | 167, 179, 175; none |
| Disk ms per read | 65 | 43, 44, 44 | 91 | 59, 59, 58 |
| Runs per read: direct, local, global | 3.35, 0.17, 2.08 | 2.25, 0.40, 0 | 3.06, 0, 5.57 | 2.07, 1.52, 0 |
| MB between sites per read | 3.9 | 3.8 | 5.6 | 5.2 |
| Slowest 1%, ms: disk queue; link | | 52 to 65; 223 to 251 | | 48; 141 to 163 |

The old program was overloaded, so its costs per read are lower than at a rate that it carries. What the layout and the depth each gain alone has not been measured, nor have other kinds of reads on the grid.

## What stood in the way of 12,000

The [shared cache](shared-cache.md) and [pacing](upload-pacing.md) followed from this list.

- **Uneven disks.** At 10,000 reads/s the median disk is 71% busy and a tenth exceed 88%. At 12,000, by proportion, a quarter would be saturated, and detours have nowhere to go.
- **Twelve caches hold the same file and a half.** If each run had one gateway, they would hold 18 files, which have about 30% of the reads instead of 9%, and include every file that makes a disk stand out.
  Gateways have no RPC service for each other yet. Weighting a run's score by its disk's queue, or by 5 if its holder is down, is a smaller step that was not tried.
- **Links.** At a tenth and 1,200 reads/s, the slowest 1% spent 312 ms on the link and 128 ms in disk queues. The cause was not examined; runs are now up to 3.6 MB, and a lost packet halves a window.
- Appends take 6 to 7% of the disk time, and repair 1 to 2%.
