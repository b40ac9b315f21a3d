# One rule for hedges

## Problem

Three rules replaced a run that might still arrive: a detour around a busy disk, a hedge 200 ms after a node fell silent, and one after 0.8 s at a node that answered probes.
Only the first compared costs. Recoveries around a node that had been silent for a moment had no budget, and every gateway had a burst of 500 runs whatever its traffic.

| Condition, with `0472e70b` | Evidence |
|---|---|
| `--stall-percent 5` at 600 reads/s | p99 350 ms. The slowest 1% waited 177 ms before they planned again. Hedges and local recoveries were 34% of the direct runs |
| `overload-links` | 62 of 104 possible reads/s, with 78% more runs than direct ones |
| Processors saturated for a second, at full size | Healthy nodes became suspect, and 15% of the reads were refused for 12 s |

## Design

[docs/architecture.md](../docs/architecture.md#a-read) has the rule. The health table gives each run a forecast, and the detour's comparison of squares decides in all three cases.
The alternatives were rejected by calculation.

| Question | Choice | Rejected |
|---|---|---|
| When to probe an awaited node | After 30 ms, with a timeout of two round trips. A pause is noticed after about 100 ms | Sharing suspicions between gateways, which takes as long as a probe and needs a protocol |
| The usual latency of a probe | The median of five | The last one, as before: after a pause of 0.9 s, the next pause took 1.8 s to notice |
| The delay of a silent node | The mean of recent silences, or as long again | Infinite, with which jitter would spend the whole budget |
| A responsive holder | Late after twice its predicted time | A quantile of all latencies, which hedges queued runs when disks are busy |
| The burst | Unspent budget decays in 16 s | A fixed size, which was 16 s of all direct runs on full links |
| Evidence of a hung disk | One overtaken read a second is repeated | Suspecting the disk at once, as before. Hedges now start earlier, so a busy disk would lose too |
| Timers | One for each attempt | Two and a notification for each request |
| Most nodes silent at once | Nothing becomes suspect for 3 s, so the budget bounds all recoveries | |

The failure detector and acknowledgements now send their probes through the table, so reads learn from them. They keep their own timeouts and schedules. `ok-to-stop` does not: its
request waits for the disks, so its latency says nothing about a link.

**The code did not shrink.** Three rules, their timers and the planner's detour are gone, but the forecast, the repeated read and the mass silence are new.

## Measurements

All runs are of `benchmarks/run_testbed.py` with 60 nodes, once each, in release builds without LTO on a busy 32-core machine. Runs of `main` have slowed clocks.
