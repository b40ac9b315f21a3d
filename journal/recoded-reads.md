# Recoded reads

## Problem

With stripes, a run whose holder is down is decoded from 7 other runs, or from 32 if its group has a second loss. In the testbed's `main`
scenario at 500 reads/s, global recoveries request about 1,100 runs a second beside 1,750 direct ones. Read as they are, these runs cross
the sites, and each recovery holds 34 MiB in its gateway.

## Options

Only the chosen design was built, so the reasons in this table are arguments and not measurements.

| Question | Chosen | Rejected |
|---|---|---|
| Shape | One combiner per site, all in parallel: five runs between sites, in one round trip | A chain as in repair. It sends the same five runs, one site after another |
| Runs that the client needs anyway | The gateway reads them from their holders, and adds their terms itself | The first plan had the combiner return them, to avoid reading them twice. Leaving them out of the sum does that too, with the same bytes between sites, and each keeps its own connection and its own sender |
| A source fails | The combiner returns the sum of the others, and the gateway asks that source itself | Failing the request rereads six runs. Believing the combiner would let one node turn every local recovery into a global one, or start repairs |
| Replanning | A sum is a fragment with a known row, so the solver takes the earlier sums as inputs, and fills the gap from the failed slot's group | Planning from scratch changes the weights of every site, and reads 32 runs again |
| Checking sums | By their tags, only after a hash mismatch | Checking every tag, which the hash makes redundant |
| Liars | The sources of a wrong sum are read directly for 30 s, and its combiner is the last choice for 10 minutes | A quarantine. A source that lies only to combiners looks exactly like a combiner that lies |
| Tickets | One Ed25519 signature per site, which each source verifies once: about 800 verifications a second in the whole cluster | A ticket that sources can cache would have to cover more than the range that is read |

A recoded recovery has no spare runs, because a spare would need other weights in every sum. It therefore waits for the slowest of 32 disks.

## Measurements

`benchmarks/run_testbed.py main --rate RATE` with 60 nodes, on 32 shared AMD EPYC cores, in release builds without LTO. Each row is one run.
[run-reads.md](run-reads.md) has more about the first four.

| Reads/s | Recoded | p99 | Worst second | Late reads | Refused | Between sites per read | Result |
|---|---|---|---|---|---|---|---|
| 350 | No | 232 ms | 606 ms | 167 | 0 | 4.19 MB | Passed |
| 350 | Yes | 119 ms | 401 ms | 20 | 0 | 3.70 MB | Passed |
| 500 | No | 500 ms | 934 ms | 1,688 | 6 | 4.34 MB | Failed |
| 500 | Yes | 199 ms | 489 ms | 157 | 0 | 3.65 MB | Passed |
| 500, on another VM with 4.5% steal time | Yes | 565 ms | Refusals | 1,978 | 35 | 3.71 MB | Failed |

The saving between sites repeats. The gain in latency rests on one pair of runs at each rate, and is smaller than the difference between
the two recoded runs at 500. In the failed one, 1,791 late reads and every refusal came in the first five seconds of repair, when the disks were
up to 94% busy. Recoding saves links and gateway memory, and hardly any disk time.

In that run, combiners summed 82% of the runs of recoveries. The machine had 2.3 million page faults between the failure and the end of repair.
That is about what the nodes' buffer pools of 160 MiB need to fill once, but the faults were not traced.
