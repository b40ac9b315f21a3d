# The main job on many machines

## Questions

One machine emulates links that are even and processors that are shared fairly. Only real machines show:

1. Do the health table, the hedge rule and the write path keep 612 nodes at 5,000 reads/s from the storm of [the first such run](full-size.md#on-222-machines-in-real-time)?
2. Does the shared cache help or harm with 222 gateways, whose links are the limit?
3. How far is the p99 from that of plain TCP at the same rate?

A cluster of 26 machines answers them first, with the same load on each machine.

## Method

`benchmarks/run_machines.py main` in real time, on shared virtual machines whose network is a tunnel in user space that uses their own cores. It carries 200 to 300 MB/s per machine in both directions together.
The sites were 30 ms apart, which the first run did not record. A storage machine has 4 cores, three nodes on emulated disks, a gateway with 32 MiB of cache and a reader of 24.5 reads/s. Writers have machines of their own.
The builds had no LTO, except `ae64a39d`. **Steal time differs between runs, and decides more than the build does.** Each row is one run.

## 26 machines, 590 reads/s

| Build | TCP | Mean steal; highest | Plain TCP: median, p99, ms | Clast: median, ms | Refused | Hedged runs per read | Late runs of owners | Repair ends, s |
|---|---|---|---|---|---|---|---|---|
| `ae64a39d` | BBR | 6%; 15% | 162, 771 | 111 | 0.4% | 0.20 | 3,203 | 21 |
| ... without a shared cache | BBR | 8%; 47% | 175, 1,668 | 141 | 0.6% | 0.48 | | 33 |
| `ae64a39d` | Reno | 22%; 67% | 167, 1,303 | 287 | 5.8% | 0.87 | 9,239 | 59 |
| + A | Reno | 19%; 57% | 193, 4,707 | 215 | 1.9% | 0.48 | 1,933 | 21 |
| + A, on the next machines | Reno | 13%; 66% | 175, 3,937 | 181 | 2.5% | 0.58 | 2,108 | 22 |
| + A + B, before that run | Reno | 11%; 38% | 164, 1,417 | 139 | 0.5% | 0.22 | 1,729 | 14 |
| + A + B, after it | Reno | 11%; 64% | 165, 3,002 | 155 | 1.4% | 0.27 | 1,177 | 32 |

No upload failed. The first two rows lacked the sysctl file by mistake, so the servers chose BBR.

| | Change | Evidence |
|---|---|---|
| A | An owner is not late before four times the congestion delay | A gateway with a full link fetched most of its shared runs twice: 615 late runs, against about 100 elsewhere |
| A | The congestion delay is relative to a site's lowest latency, not a node's, and explains a silence of ten times its length | By reading: a node's first response always counted as no delay, and 222 gateways each read a node once in 12 s |
| A | Owners get padding after 32 reads, and late nodes at most 60 extra probes a second | By calculation: 1.7 GB of padding and up to 612 probes a second for each of 222 gateways |
| B | A hedge that loses counts four times | Hedges spent their whole budget. With B, over a third still lose |
| B | A gateway whose reads queue for 250 ms on its link lists no runs | A slow machine sent 135 MB/s while it refused its own clients |

The parts of A and of B were not measured one by one. B first charged hedges around silent nodes too. That raised the p99 of `--tenth --rate 600 --stall-percent 5` from 250 to 385 ms, so it no longer does.

**Nearly all refusals come from the one to four machines with the most steal time.** With over 55%, plain TCP alone had a median of 0.4 to 1.3 s there, so such a machine cannot carry its reader and its nodes.
The runner binds each reader to its machine's gateway. Behind the shipped proxy, those reads would go to another gateway.

## 222 machines, 5,000 reads/s

204 storage machines and 18 writers' machines, with 60 GiB, 32 shards and default settings. The first run had limited the readers' gateways to two active volumes.

| | First run, `3f7d973d` | + A + B | `47a0951c`: + C, and the fair queue |
|---|---|---|---|
| Mean steal time; machines above 40% | 6% | 10%; 2 | 10%; 9 |
| Plain TCP at the same rate: median, p90, p99, ms | | 168, 481, 2,835 | 161, 492, 8,168 |
| Reads: median, p90, p99, ms | 459, 2,510, refused | 183, 541, 2,556 | 346, 2,949, refused |
| Refused | 5.3% | 0.65% | 5.0% |
| ... by machines with under 5% steal time | | 0, on 61 | 19, on 100 |
| Runs per read: direct, hedges, recoveries and retries | 3.6, 1.5, 2.1 | 1.8, 0.28, 0.22 | 1.9, 0.52, 0.29 |
| Fastest 90% of the fetches: queue + disk + link and CPU, ms | 48 + 14 + 198 | 8 + 19 + 152 | 14 + 20 + 259 |
| Slowest 1% | 71 + 14 + 3,398 | 28 + 17 + 3,378 | 28 + 19 + 3,791 |
| Failed uploads | 64% | 34 of 324 | 52 of 324 |
| Volumes | | Over 4,000 | About 1,200 |
| Repair of 4 GB: half, 90%, all, s after the failure. The load ends at 48 | 55, 60, 64 | 46, 58, 63 | 26, 47, 64 |

No run returned a wrong byte or lost a file.

**In the second run, the `cluster` group was the limit of uploads and repair.** Each gateway had opened 18 volumes in advance, so the failure sealed about 3,000 empty ones, and 4,838 repairs followed.
Every command woke the long polls of 222 gateways. The leader used a core for that even without load, and after the failure a gateway saw its commits every 15 s. Uploads wait for the same group.
Change C shares the volumes of 16 gateways among all, and pauses between polls. The idle leader's machine then used 0.6 cores instead of 1.1. Polling a follower in each site would divide the rest by six, and was not built.

**The third run had worse machines**, three of which missed their probes before any load. They were avoided while the dataset was stored, so rebalancing then moved about 5,000 slots, which ran on into the measurement.
Uploads waited for slow holders instead, and sent about three times their bytes. A node that writes had avoided was the emptiest when its slow state ended, so by reading, every new volume chose it.
Change D places new volumes away from nodes that lag or were slow in the last 2 minutes.

**A fourth run, with D (`c276ebc6`), ended before its measurement, so the effect of D is unknown.** While the dataset was stored, one gateway could not check the tail of a sealed volume, probably because it raced with moves.
That counted towards an outage of writes, so an upload got a 503, its `clast bench` exited, and the other machines waited at the barrier. Such a check now makes the opener choose another volume.
The logs of 132 machines had 7,000 moves of rebalancing, many of slots with 1.5 kB, and 1,239 open volumes that were sealed under their writers.

## What stands in the way

| Target | Best result at this size | Obstacle |
|---|---|---|
| At most 0.1% refused | 0.65% | Two thirds of those were at the ten machines with over 30% steal time. Machines with under 5% refused 19 of 236,000 reads in both runs |
| No failed upload | 10% failed | An upload needs all 50 holders. In that run the `cluster` group was the limit, and in the next one slow holders were |
| Repair complete under load | 90% | The last tenth took 16 s, and 400 spans of the whole run failed on a silent hop |

Rebalancing ignores how little data a slot has. A threshold would end the moves in a nearly empty cluster, and is the next thing to try. The runs took about 450 core-hours.
