# One cache for all gateways

## The problem

At 10,000 reads/s, [a few disks were saturated](popular-files.md) while the mean was 71%, and all 12 caches held the same file and a half.

## Options

| Option | Verdict |
|---|---|
| Cache in the nodes' memory | 600 nodes would hold the testbed's whole dataset, and nothing of a real archive. It would only defeat the scenario's rule that the data is 8 times the caches |
| Send every read through the run's owner | A miss, which is 70% of the reads here and more in a real archive, would cross sites twice |
| The same, with an owner in the holder's site | No second crossing, but every byte passes through two gateways, which is about 40% more CPU time by calculation |
| Each gateway guesses from its own counts which runs their owners hold | It sees a run at the cache's margin every 2 s, and an unpopular one every 7 s. Telling them apart takes longer than a burst lasts |
| No owners: each gateway publishes what it happens to hold | The parts of one run end up in different gateways |
| Owners read from the nodes for others | They would need the caller's admission, memory and timeouts, and a late answer would prove nothing |
| **Report misses to owners, ask only for listed runs, and send them what they would store** | Built. An owner answers from memory or not at all |

Only the last was built; the others were rejected by calculation. The owner is chosen by run and not by file, because the first file alone draws 3 GB/s.

- A gateway's own request counts a quarter if another gateway could supply the run. With full weight, a twelfth of the first file's requests (0.54% of all) is about the cluster's requests for the file at the margin (0.7%),
  so each gateway would again spend two thirds of its memory on the same file.
- An absent run is listed only with 1.25 times the score that it would displace. Copies to owners are then 0.7% of the bytes that reads return, and 1% of the requests to owners find the run evicted.
- Gateway certificates allow only client authentication, and bundles of earlier releases must keep working. The caller therefore verifies the owner's certificate as a server would verify a client's.

## What failed

The first version cancelled a late request, counted it, and suspended an owner whose recent share of failures exceeded 0.3. At full size, late requests rose from 10 to 447 a second, three seconds after the failure. Hits fell by 40% for
three seconds, the popular disks saturated again, and 367 reads were refused, where 360 are allowed. What delayed the first responses was not found. By reading, three things amplified it:

1. A cancelled response still occupied its connection, which now looked idle and got the next request.
2. All requests that one pause had delayed counted as separate failures, so the suspension lasted for seconds.
3. A read whose disk was backlogged was refused, although its owner was about to answer.

A request now runs to its end, a connection with a late request gets no other, and the read takes whichever answer comes first. That needs no failure counts.

## Measurements

All runs have emulated disks and links and slowed clocks, on a 32-core machine.

| `main --tenth --rate 1200` | A cache for each gateway, slowed 6 times | Shared, first version, slowed 5 times, two runs | Shared, as built |
|---|---|---|---|
| Median and p99, ms | 99, 295 | 66, 211; 63, 187 | 63, 181 |
| Disk ms per read; mean disk busy | 42.0; 84% | 34.0, 32.5; 68%, 65% | 32.7; 65% |
| MB between sites per read | 3.68 | 4.01, 3.92 | 3.93 |

The cost is 7% more bytes between sites, because a hit is now usually in another site. What remained of the tail was [on the links](upload-pacing.md).

## The main job at full size

`main --full-size --rate 12000`, one run each. The testbed ran at a real-time priority beside compilers and tests, and its threads waited at most 0.007 ms for a processor.
The second build also has [pacing](upload-pacing.md), the [hedge rule](hedge-rule.md) and [admission of repairs](repair-admission.md), whose gains were not separated at this size.

| | First version, slowed 18 times | `374f1f1b`, slowed 17 times | Limit |
|---|---|---|---|
| Result | **Failed**: 367 refused reads, where 360 are allowed | **Passed**: none refused | 20,800 reads/s: 580 disks at a seek and 4 MiB for each read |
| Reads: median, p90, p99, ms | 62, 121, 233 | 59, 103, 170; 203 in the worst second | 43: a round trip, a seek and 1 MiB |
| Fastest 90%, ms: disk queue + service + link | 23 + 17 + 29 | 21 + 17 + 28 | |
| Slowest 1%, the same, and waiting for a failed holder | 142 + 15 + 92 + 11 | 130 + 15 + 46 + 5 | |
| Share of the slowest 1% that five nodes caused | 23% | 23% | |
| Runs per read: direct, local recovery, hedge | 1.82, 0.11, 0.02 | 1.81, 0.10, 0.02 | 1 |
| Disk ms per read; 42 without sharing | 33.5 | 33.3 | 27.9 |
| Each disk busy: p10, median, p90, highest, % | 55, 68, 80, 94 | 53, 68, 80, 93 | |
| Between sites; server CPU, per read | 3.9 MB; 13.0 ms | 3.9 MB; 11.5 ms | |
| Uploads: median, p99, s | 1.1, 9.3 | 1.0, 6.8 | |
| Repair of 1.7 GB, from the failure: half, 90%, all, s | 10.8, 14.4, 17.3 | 10.5, 13.5, 17.0 | 5.1: the delay, and writing the slots |

The slowest reads still wait for the busiest disks. Repair is the furthest from its limit, at 148 MB/s. The second run took 49 GB of memory and 14 GB of tmpfs.

All refusals of the first run fell in the three seconds that [the first version](#what-failed) made worse. Three runs of the builds between them **failed and were rejected**, because the machine was the limit:

| Build; factor | Why it was rejected | Outcome |
|---|---|---|
| As built, with pacing; 15 | Other testbeds at the same priority took the processors from the ninth second on | 53,000 refusals. Gateways suspected healthy nodes, and read 0.75 runs per read for global recoveries |
| `d03ddb3f`; 12, two runs on another VM | A thread was saturated, and a read took 22 to 25 CPU ms there | 3,200 and 39,000 refusals, and a failed upload in the first |

`568e92a2`, which has no shared cache, failed and was rejected in three shorter runs that alternated with those two. A factor of 12 is too low for this rate.
