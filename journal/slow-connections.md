# Slow connections, and the limit above 500 reads/s

## Problem

`main --rate 500` passed in only some runs, and healthy seconds had a p99 of up to 300 ms with the disks 40% busy.

## Where the time went

Gateways logged each response's latency and its time at the disk, in one run each of `main --seconds 35` on a shared 32-core VM.

| Runs from another site: p50, p99 and p99.9 in ms | At the disk | Elsewhere |
|---|---|---|
| 500 reads/s | 19, 67, 97 | 33, 83, 189 |
| 500 reads/s with `--no-sysctl` | 19, 81, 123 | 38, 123, 236 |
| 600 reads/s | 26, 124, 178 | 35, 108, 209 |

| Guess about the tail | Finding in the first of those runs, after its warm-up |
|---|---|
| Appends, repair batches or popular files delay a disk | Wrong: no directly read run spent 150 ms at its disk |
| Small congestion windows | Right: most slow responses of healthy seconds came from a few of the 300 connections. `ss` showed one with `ssthresh` 40, whose window grew from 176 to 533 segments in 29 s. A run has 730, and the median window had 5,000 |
| Appends overflow a site's link | They probably do: single seconds had 17,000 retransmitted segments. Those seconds had at most four late reads |
| Page faults | They reach 200,000 a second during repair. Allocating and clearing pages then took a tenth of the machine, mostly in the nodes. This is unchanged |

## Each change

These ran on a quieter machine with 32 cores. The runs at 650 reads/s lasted 30 s, had no LTO, and all failed with saturated processors.

| Change | Measurement | Without | With | Decision |
|---|---|---|---|---|
| Replace a connection after three slow responses | `read-4mib --rate 400 --seconds 10 --loss-percent 0.05`: p99 in ms | 373, 287 | 222, 139 | Kept |
| | Late reads in those runs | 92, 55 | 29, 8 | |
| The damaged site's sources cost 15 ms more, not 100 | `main --rate 650`: p99 of the disk time of sums, in ms | 270, 207 | 175, 155 | Kept |
| A silent node is suspect after 200 ms, not 290 | `main --rate 500`: p99 of the second of the failure, in ms | 391, on the shared VM | 344, 281, 342 | Kept |
| BBR for appends and repair | `put`, MB/s | 604, 498 | 603, 652 | Dropped: within the noise |
| Appends and repair overtake reads after 1.5 and 5 s, not 0.25 and 1.5 s | `main --rate 650`: late reads | 2,906, 2,559 | 3,605, 2,017 | Dropped: within the noise, and the median upload took 3.0 s instead of 2.0 |

The first comparison has five times the usual loss, because slow connections are otherwise too rare for a short run. The second also includes
the first, third and fourth change, and the third includes the first two and a faster repair. Those two gains are therefore not isolated.

`overload-disks` and the run on 600 nodes in [figures-with-48-slots.md](figures-with-48-slots.md#other-scenarios) used the build with the first four changes.

A cache that prefers decoded runs was not built. It would hold much of the testbed's 214 MB of lost runs, and little of a real disk's.

## What limits the rate

**`ed72444a` is the first commit that passed at 500 in three of three runs.** [figures-with-48-slots.md](figures-with-48-slots.md) has the figures.
At 550 and 600, the processors are up to 98% busy during repair, and the disks about 85%. The emulators took a quarter of the busy time in a profile of that phase.
Nearly all recoveries are global, because two failed nodes of a site of ten usually share a group.

Replacement does not remove the tail with BBR, which hosts without the sysctl file use: healthy seconds still reached a p99 of 900 ms.
A connection that is rarely used also stays slow for its first three runs.

## Saturated links

`overload-links` could not store its dataset, because the load generator did not retry `SlowDown`. Once it did, the links carried 46 reads/s, where
3.6 MB per read would allow 104. In the overload, hedges requested about 440 runs a second, which is their whole budget and over twice the direct runs.
That budget is a fixed rate, sized for disks. Scaling it with the rate of direct runs while the cluster is congested is the next thing to try.
There is no run from before the shorter timeout for silence, which may contribute.

## Writes

`put` takes 154 to 159 ms of disk time per 4 MiB with the testbed's volumes of 128 MiB, and 129 ms with the default of 1 TiB. Opening and rebalancing
small volumes therefore explains the miss. The rate of 417 MB/s did not recur: with an unchanged pipeline, the quieter machine gave 498 to 604.

## After the crate split

`main --rate 500` ran alternately on `ed72444a` and on `be9c4bb3`, which adds the split, the shared mechanisms and the balance of unit rows.
All six runs passed without a refusal. The ranges overlap, so they show neither a gain nor a cost.

| Build | p99, ms | Worst second, ms | Repair, MB/s |
|---|---|---|---|
| `ed72444a`, first series | 182, 202, 203 | 350, 340, 418 | 34, 32, 31 |
| `ed72444a`, alternating | 170, 186, 151 | 930, 358, 344 | 35.8, 28.4, 38.9 |
| `be9c4bb3`, alternating | 150, 155, 163 | 285, 383, 317 | 37.2, 39.6, 35.0 |

The first series of `ed72444a` also gave these figures:

| `main` with | `--rate 500` | `--rate 500 --no-sysctl` | `--rate 550` | `--rate 600` |
|---|---|---|---|---|
| Read p50, ms | 68, 67, 69 | 70, 70, 71 | 77, 78, 73 | 81 |
| Late reads | 88, 105, 121 | 335, 190, 261 | 639, 2,609, 357 | 1,597 |
| Disk time per read, ms | 60, 59, 61 | 60, 60, 60 | 63, 62, 60 | 61 |
