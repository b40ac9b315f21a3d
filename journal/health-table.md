# One health table, and writes around slow holders

## Problem

A slow node did more harm than a dead one. With five of 60 nodes at 2 Mbit/s, or a site that lost 40% of its packets, 5 to 24% of the uploads got a 503, although
enough healthy nodes remained. On 222 shared machines 64% failed, and hedges doubled the disk reads of a healthy cluster.

| Cause | Evidence |
|---|---|
| A holder that was silent for 0.3 s closed its volume, whether or not another volume would be better | Every log line of the failed runs |
| A failed opening cleared all suspects, so the next attempt chose them again, and 2 s of such attempts were an outage | The 503s said "no response in 400 ms" |
| Reads, writes and status each kept their own lists, and only two nodes could be suspect for slow reads | One read in seven took 0.8 s for the whole minute, while status named all five nodes |
| The budget of hedges was 62 runs a second for each gateway, whatever its traffic | On 222 machines the hedges equalled it |

## Design

[docs/health.md](../docs/health.md) has the rules. The alternatives below were rejected by calculation, unless they have a number.

| Question | Choice | Rejected |
|---|---|---|
| What is slow | The lag beyond the node's own shortest round trip and twice a typical node | An absolute delay and rate. A gateway with a full uplink would find exactly its holders slow, and a distant site would lose its groups |
| Reference of an append | The median holder of the same append | A moving mean, for the same reason |
| Reference of a probe | The median of the nodes' last probes | A moving mean, which was built first. Late nodes are probed ten times as often, so a lossy site raised the mean and hid itself in the unit test |
| Estimator | The median of five samples that do not overlap, for short and long messages apart | A mean, which one pause dominates. A link of 2 Mbit/s answers probes at once, so one window would not do |
| Packet loss | A site's median of its nodes' peak lags | A node's median, which 40% loss does not move |
| End of a slow state | A timer that doubles with each repeat | Probes with a payload, which would keep a slow link full. Trial reads of a whole run did that in the first version, and now end once the link is known to be slow |
| When a stripe moves | When the lag exceeds twice the recent tail of appends, and a placement with half that lag exists | A list of holders that are known to be needed, which took a failed opening to learn |
| Which nodes to avoid | The slowest first, each if a placement remains | All or none, which makes one needed node bring back all |
| The disk of a slot | Learned from responses, in a bounded cache | The volume table, which is right in the end but needs a new command. Until then the first read of a file on a slow disk still goes there |
| A gateway without traffic | At least 8 hedged runs a second | A pure share, under which a lone read of a hung disk would fail once the burst is spent |

Moves to slow nodes sealed the new volumes and put slow holders back into them, so they now avoid those nodes.

The failure detector keeps its own probes, because its verdicts are committed and its timeouts are part of the promises. So do `ok-to-stop`, the acknowledgement of a write
and other callers that need a fresh report rather than a judgement.

## Measurements

An independent tester (a model) wrote the scenario: 60 nodes and 6 gateways in network namespaces, with uploads of 10 kB and 8 MiB and reads of 4 MiB for 60 s after the fault.
Each row is one run on a shared 32-core machine. The old program was a release build on a quiet machine. The new ones ran at a load average of over 100. "New" is an unoptimized build, and "Final" a
release build with the rule for congestion below.

| Fault | Program | Failed uploads | Slowest upload | Volumes | Read p99 | Reads over 0.5 s |
|---|---|---|---|---|---|---|
| Five nodes or a site killed | 3f7d973d | 0 | 0.3 s | 18 | 79 ms | 0 |
| Five nodes at 2 Mbit/s | 3f7d973d | 23 of 509 | 32 s | 31 | 845 ms | 334 |
| | New | 0 of 556 | 7 s | 27 | 301 ms | 24 |
| | Final | 0 of 715 | 1.2 s | 22 | 288 ms | 33 |
| A site loses 40% | 3f7d973d | 33 of 138 | 50 s | 94 | 848 ms | 90 |
| | New, while reads still used a slow site | 0 of 470 | 24 s | 28 | 976 ms | 121 |
| | New | 0 of 424 | 28 s | 28 | 550 ms | 34 |
| | Final | 0 of 600 | 16 s | 21 | 317 ms | 6 |

The slow reads are mostly in the first 10 s, before the table has its samples. In the last unoptimized run, the gateways took 7 to 23 s to notice the lossy site. A current silence has counted as a sample since.

These runs of `benchmarks/run_testbed.py` compare 3f7d973d with the table and the new budget together, in a release build without LTO and with volumes of 48 slots. Each is one run. Other jobs kept
all processors busy, so differences of a tenth mean nothing.

| Scenario | Figure | 3f7d973d | New |
|---|---|---|---|
| `main --rate 650`, 20 s, clocks slowed 6 times | Read p99; of the worst second | 222; 430 ms | 245; 1,073 ms |
| | Upload median | 1.9 s | 2.0 s |
| The same at 300 with `--stall-percent 5` | Read p99 | 508 ms | 557 ms |
| | Upload median; p99 | 4.8; 11.6 s | 2.6; 5.5 s |
| | Volumes closed for a late holder | 13 | 0 |
| | Hedged runs per read, of 3.4 direct ones | 1.36 | 1.32 |
| `overload-links`, 2 GiB, 15 s, clocks slowed 3 times, in the overload | Reads/s, of a possible 104 | 47 | 47 |
| | Hedged runs per read; runs of global recoveries | 8.2; 0.1 | 3.0; **14.1** |

The last row was a new storm. Full links are unevenly late, so some counted as slow, and reads recovered around them without a budget. Reads now avoid a slow link only while its lag is ten
times the congestion delay, and a congested gateway sends no trial for a disk that it does not avoid. The same overload then served **70 reads/s**, with 1.8 hedged runs
and 0.1 of global recoveries per read, and 4.4 MB between sites instead of 7.1. The two rows of `main` were not repeated.

## Open

- Reads under stalls have gained nothing, because the rules for when to hedge are unchanged.
- The burst of 500 runs exceeds the share for a long time at a gateway with little traffic, and hedges around a suspect have no budget.
- An acknowledgement still waits up to 5 s for a silent holder before it writes the stripe again.
