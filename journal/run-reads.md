# Reading runs, and surviving overload

## Problem

A 4 MiB read took 32 seeks, and the main scenario passed at 160 reads/s. With interleaved stripes it takes four, but a lost run costs 7 or 32
others. The old reader ran one attempt per chunk and hedged after twice the p90 latency. With runs, each such hedge would add 4 to 28 MiB of disk reads.

## Design

| Question | Choice | Rejected without a measurement |
|---|---|---|
| Unit of an attempt | A *window* of adjacent chunks, with one plan and one request per holder. If it lacks rank, each chunk is tried alone | Attempts per chunk that share responses: their plans diverge once sources are chosen by load |
| Cache entry | A run, whose symbols share the pooled buffer of their response | Single symbols, which need a copy of every byte or pin 1 MiB each |
| Plan cache | Removed, because the costs of sources change with every response | |
| Evidence for a hedge | An unanswered probe, or a read that the queue delays do not explain | A latency quantile |

## Measurements

All runs are `benchmarks/run_testbed.py SCENARIO --rate RATE` with 60 nodes and the sysctl file, on 32 shared AMD EPYC cores, in a release build without
LTO. Each row is one run. Both builds were prototypes: "stripes" had the read, write and repair code of `e3887db` without recoded reads, and
"recoded" had all of it. **`e3887db` is the first commit on main with the code that passes at 350.**

| Build | `main` at | p99 | Worst second | Late | Refused | Repair | Between sites | Result |
|---|---|---|---|---|---|---|---|---|
| Stripes | 350 | 232 ms | 606 ms | 167 | 0 | 44 MB/s | 4.19 MB | Passed |
| Stripes | 500 | 500 ms | 934 ms | 1,688 | 6 | 35 MB/s | 4.34 MB | Failed |
| Recoded | 350 | 119 ms | 401 ms | 20 | 0 | 59 MB/s | 3.70 MB | Passed |
| Recoded | 500 | 199 ms | 489 ms | 157 | 0 | 40 MB/s | 3.65 MB | Passed |

A similar recoded build failed at 500 on another VM, with a p99 of 565 ms. Nine tenths of its late reads came in the five seconds after repair started.

## Where the disk reads come from

`clast_read_fetched_runs_total` in the two runs at 500. The nodes fail at second 12, and repair starts in second 17.

| Build | Second | Late reads | Disk reads | Direct | Local | Global | Hedge | Retry | Not requested by a read |
|---|---|---|---|---|---|---|---|---|---|
| Stripes | 10 | 0 | 1,882 | 1,871 | 0 | 0 | 0 | 0 | 11 |
| | 12 | 357 | 4,666 | 1,725 | 72 | 753 | 699 | 50 | 1,367 |
| | 13 | 512 | 4,947 | 1,783 | 87 | 1,189 | 22 | 0 | 1,866 |
| | 15 | 0 | 3,155 | 1,746 | 90 | 1,221 | 0 | 0 | 98 |
| Recoded | 12 | 92 | 3,593 | 1,685 | 116 | 444 | 472 | 47 | 829 |
| | 15 | 0 | 2,570 | 1,638 | 128 | 810 | 0 | 0 | -6 |

Hedges and retries are almost confined to the second of the failure, and no run was internal. Most late reads coincide with the last column, the *surplus*.

| Guess | Finding |
|---|---|
| Repeated recoveries, or uploads that reread their stripes | Wrong: the counters include both |
| The start of repair | Wrong: the surplus also appears five seconds earlier |
| Saturated disks | Wrong: later seconds at 95% utilization have none |
| The disk emulator wakes late | FUSE splits a run into two pieces, and `hdd.c` charges the second as a new read unless it follows within 10 ms. Counting from the actual wake-up left a surplus of up to 2,600 a second in three of four runs |
| libfuse starts its workers one at a time, which delays the second pieces when a backlog first exceeds its pool | Probably right. The surplus is about one read per run, lasts two to four seconds, and does not recur. With 1,024 workers started in advance, it stayed below 110 a second before repair in both of two runs |

These runs of `main` have the read path of `eb76361`, and repair from before `c2ea254`. They are from two VMs, one for each emulator.

| Emulator's workers | Rate | p99 | Worst second | Late | Refused | Repair | Highest surplus before repair | Result |
|---|---|---|---|---|---|---|---|---|
| On demand | 500 | 449 ms | Refusals | 1,230 | 97 | 34 MB/s | 2,631 | Failed |
| On demand, `--congestion-control bbr` | 500 | 217 ms | 741 ms | 186 | 0 | 34 MB/s | 518 | Passed |
| On demand | 600 | Refusals | Refusals | 2,609 | 641 | 20 MB/s | 2,617 | Failed |
| In advance | 500 | 167 ms | 453 ms | 74 | 0 | 42 MB/s | 57 | Passed |
| In advance, with 13% steal time | 600 | 270 ms | 483 ms | 538 | 0 | 26 MB/s | 103 | Failed |

Without the surplus, the failure itself makes about 20 reads late. At 600, most late reads come during repair, with the disks and the processors both about 88% busy.

## Three runs of each configuration

A release build of `40a1df3` ran `main` on one VM with 32 AMD EPYC cores, in the order of the table. Its emulator still started workers **on demand**.
No timeline was kept, so it is unknown whether the surplus caused these failures.

| Rate | Sysctl file | p99 | Worst second | Late | Refused | Repair | Disk time per read | Steal time | Result |
|---|---|---|---|---|---|---|---|---|---|
| 500 | No | 492 ms | Refusals | 750 | 90 | 29.4 MB/s | 59.9 ms | 0.4% | Failed |
| 500 | Yes | 186 ms | 426 ms | 110 | 0 | 34.9 MB/s | 58.4 ms | 1.9% | Passed |
| 400 | Yes | 264 ms | 664 ms | 258 | 0 | 36.8 MB/s | 60.4 ms | 0.0% | Failed |
| 500 | No | 387 ms | Refusals | 782 | 24 | 28.9 MB/s | 59.7 ms | 11.3% | Failed |
| 500 | Yes | Refusals | Refusals | 7,732 | 810 | 18.3 MB/s | 66.5 ms | 12.7% | Failed |
| 400 | Yes | 154 ms | 420 ms | 82 | 0 | 34.8 MB/s | 58.6 ms | 0.0% | Passed |
| 500 | No | Refusals | Refusals | 3,965 | 319 | 22.4 MB/s | 63.1 ms | 9.9% | Failed |
| 500 | Yes | 324 ms | 651 ms | 534 | 3 | 24.2 MB/s | 59.8 ms | 0.2% | Failed |
| 400 | Yes | 276 ms | 659 ms | 283 | 0 | 34.8 MB/s | 60.3 ms | 0.2% | Failed |

Neither rate passed three times, and steal time cannot explain four of the seven failures. Three runs with workers started in advance remain to be done.

## An overload that never ended

The first version refused reads only at a disk with 0.5 s of backlog, limited late nodes to 12, and exempted hedges around suspects from the budget.
We expected that to suffice. In `burst --rate 400`, which offers 800 reads/s for 10 s, neither build recovered in the remaining 38 s. Both served
about 255 reads/s with a median of over 3 s, at 99% CPU and 187 disk ms per read.

Three seconds into the burst, hedges reached 20,000 runs a second, and afterwards gateways planned up to 22,000 runs of global recoveries a second,
where two failed nodes explain about 1,000. So healthy nodes had become suspect. We infer this chain from the counters and the code:

1. The memory limit admitted 288 reads per gateway and queued 1,024 more. The processors were saturated, which no disk's queue delay shows.
2. Probes and reads of healthy nodes exceeded their fixed timeouts, and trial reads could not pass the disks' queues within 1 s.
3. Twelve suspects make nearly every read a global recovery, which keeps the cluster overloaded at the normal rate too.

The second version changes four things at once, so their separate effects are unknown. It sheds new reads by Little's law while requests queue anywhere.
Timeouts grow with that congestion delay, and any response cancels a silence. Only two of 60 nodes can be suspect for slow reads. Hedges
have a budget until an outage has lasted a second.

In one run of the same scenario with that version (`eb76361`), the cluster served about 800 reads/s in the second half of the burst. It refused 1,348 reads
instead of 11,659, 99% of them within 32 ms, and hedges did not multiply. The p99 of a second was back below 250 ms three seconds after the burst.
The scenario still reported a miss, because two isolated later seconds had 333 and 264 ms. Four seconds before the failure were as slow, with the disks
a third busy. That tail of a healthy cluster is unexplained. A burst from 500 to 1,000 reads/s was not measured.

## Limits

- Load is recorded per node, so the disks of one node share one queue delay.

## A node that only refuses

At first `Overloaded` never started a recovery, so one node that always gave that answer made its runs unreadable. Treating the answer as a failure
would turn each refused run into seven. Waiting for a long series of refusals would still fail a client that reads rarely. So a refusal starts
a recovery only within the budget of hedges and while the cluster is not congested, and a node that has served nothing for 5 s becomes suspect.

## Three runs with the emulator's workers started in advance

`main --rate 500` on `39f8113` without LTO had a p99 of 344, 172 and 237 ms, with no refusal and repair at 21, 30 and 29 MB/s.
Steal time was 19, 12 and 23%, so these runs were [repeated](slow-connections.md) on a quieter machine.
