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

Each figure is one run of `benchmarks/run_testbed.py` with 60 nodes, in a release build without LTO, on a 32-core machine with a load average of 150 to 300. Runs of `main --tenth` lasted 12 or 20 s,
with clocks slowed 3 to 6 times. Seven further runs were discarded, because their threads waited 2 to 9 ms for a processor. **The parts of the rule were not measured one by one.**

| Scenario | Figure | Before | With the rule |
|---|---|---|---|
| `--rate 1100` | p99; disk ms per read | 138 ms; 34.4 | 171 ms; 34.6 |
| | Median of the seconds' p99 | 133 ms | 128 ms |
| `--rate 900 --stall-percent 1` | p99; late reads | 241 ms; 164 | 174 ms; 19 |
| `--rate 600 --stall-percent 5` | p99 | 350 ms (*) | 250 ms |
| | Hedged runs per direct one | | 25% |
| | Upload median; p99 | 3.2; 8.0 s (*) | 2.3; 6.3 s, against 1.1; 4.5 s at 500 without stalls |
| `--rate 500` | p99 of the worst second | | 113 ms |
| `--whole-site --rate 550` | p99; of the worst second | | 128; 184 ms |
| `overload-links`, in the overload | Reads/s; extra runs per direct one | 62; 78% (*) | 76; 19% |

Both columns have the shared cache and the upload pacer, except the figures with (*), which are of `0472e70b`. Those gains are therefore not the rule's alone, although `overload-links` uses neither.
At 1,100, the new run had two seconds in which the machine was the limit, so the testbed rejected it. Those seconds had nearly all its late reads and false hedges. At 900, the old run was close to that limit.

On full links, the first version still hedged a tenth of the reads, because a fetch takes up to four times the mean delay. The congestion delay now counts four times in the cost of a source.
The overload then served **86 reads/s**, of the 88 that are needed, without any hedge. But the closed loop before it, which starts 120 reads at once, had 1.3 runs of global recoveries per read
and refused 24 reads. So healthy holders still became suspect there, which costs no budget. The cause was not traced.

The scenario of [slow links](health-table.md#measurements) ran in real time for 40 s:

| Fault | Failed uploads | Slowest upload | Volumes | Read p99 | Named in the status after |
|---|---|---|---|---|---|
| Five nodes at 2 Mbit/s | 0 of 477 | 1.2 s | 18 | 256 ms | 10 s |
| A site loses 40% | 0 of 288 | **21 s** | 26 | 334 ms | 10 s |
| A site is paused, for 8 s | 0 of 142 | 2.0 s | 18 | 125 ms in the first 3 s | |

The slow uploads all began in the first 3 s. One cause, found by reading, was that the site's holders raised the append tail before the site was noticed. The tail is now forgotten then,
and one more run had a slowest upload of 13 s. Earlier runs had 16 s, so that gain is within the noise.
