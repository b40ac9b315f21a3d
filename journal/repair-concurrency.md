# Repair without a pacer

## Problem

A gateway paced repair by its own read latency. On the testbed that gave 4 MB/s in `main`, 7 MB/s beside saturating reads and 29 MB/s when
idle. A chain through a paused node waited 11 s for the failure detector.

## Decisions

- **The disks decide.** Every request of a chain, an audit or a scrub names its class. The gateway's window of spans only keeps repair's own
  queues short enough for its timeouts and its memory.
- **Batches of 4.5 MiB, three in flight.** With its last record, a batch is still one disk operation. Read-ahead in each hop would have kept
  batches of 1 MiB and their smaller buffers, but needs a cache with eviction, and was not built.
- **A hanging node is down after about 4 s, dated from before its timeouts.** Dropping it from chains is not enough: its slots would be due
  10 s after those of a node that crashed with it. Two passes cost the damaged site 15 to 17 slot transfers per volume, and one costs 10.
- **The damaged site can rarely be spared.** A chain for both losses of a group carries one row between sites only because it uses all 6
  survivors. With fewer it carries two. A chain for one of two losses now takes 4 instead of 6, with the same traffic.
- **A delay makes a helper avoided, not accused.** Excluding one edge per timeout let a node cause 11 timeouts.

## Measurements

The testbed on a 32-core machine, with a release build without LTO. The variants were temporary switches in one program.

### Batch length

One run each. `repair-saturated` ran with `--seconds 18`.

| | 8 batches of 1 MiB | 3 batches of 4.5 MiB | Target |
|---|---|---|---|
| `repair-idle` | 47 MB/s | 55 MB/s | 100 |
| ... disk time per MB | 154 ms | 122 ms | |
| `repair-saturated` | 14 MB/s | 18 MB/s | 25 |
| ... reads/s beside it | 801 | 849 | |
| `repair-idle --nodes 180` | | 78 MB/s | 200 |

### Chains across sites

`main --rate 500 --seconds 30 --warmup-seconds 4`, three runs of each in turn. Repair fills twice as much of this period as of the full scenario's.

| | Every span counts once | A chain of 32 helpers counts four times |
|---|---|---|
| Most such chains in the cluster | 60 | 18 |
| Late reads | 1,317, 35, 474 | 149, 81, 66 |
| Refused reads | 85, 0, 0 | 0, 0, 0 |
| Read p99, ms | 803, 179, 422 | 252, 205, 184 |
| Repair, MB/s | 38, 38, 31 | 35, 33, 27 |

The first version assumed that the disks' queues alone protect reads. The likely reason that they do not is that a backlog of repair keeps a disk
continuously busy, after which repair overtakes reads for its 20%. The weighted window was kept, although it misses the target of 40 MB/s by more.

The classes, the failure detector, the dropping of silent helpers and the planner's change were not measured by themselves.

### Where the time went

A single loss moves 9 bytes through the site's 9 disks per byte restored, so the limit is about 145 MB/s, or 30 MB/s at a share of 20%.
The testbed's node holds only 170 MB, in slots of at most 8 MiB. These are the mean times of a volume in `repair-idle`, in ms:

| Nodes | Plan, certify and seal | Create the file | Chain | Sync | Audit and waits for limits | Commit |
|---|---|---|---|---|---|---|
| 60 | 103 | 63 | 762 | 127 | About 400 | 150 |
| 180 | 174 | 46 | 408 | 85 | About 480 | 148 |

Volumes overlap, but the steps of one do not, so the rate is that of the slowest volume: 3.1 s on 60 nodes and 2.1 s on 180. The steps outside the
chain alone take as long as the target for 180 nodes allows. The means include moves: chains had 4 to 5 helpers on average instead of 7, so rebalancing
ran in the same clusters.

## The steps around a transfer

The guess was that the serial steps set the rate. Reading the code for the causes of the slowest volume gave these changes:

| Cause | Change |
|---|---|
| Repairs that are planned from one view all chose the emptiest node | Each plan replays the choices of the volumes before it, and takes the node with the fewest transfers |
| A proof has 1 MiB, and came over the connection for appends, which had never sent that much in that direction | Audits use the connection for reads |
| Moves took disk time in the damaged site | No rebalancing starts into a site that receives a repair |
| Gateways had equal windows, but unequal numbers of volumes | Windows are proportional to those numbers |
| A permit covered the creation and the sync of the file | It covers only the streaming, and twice as many volumes run |
| Chains across sites started together, each on new connections | They are paced, and prefer the same combining nodes |
| Two spans of a gateway could wait for the tokens of one combining node | A node without tokens is the last choice |
| Certification took up to a second | It runs in the last 4 s of the repair delay |

One run each, on a 32-core VM at under 1% steal time. The three runs of `repair-idle` on 60 nodes shared the machine.

| MB/s | Before | After | Target |
|---|---|---|---|
| `repair-idle` | 55 | 62 | 100 |
| ... without the spreading of newcomers | | 59 | |
| ... without early certification and the choice by tokens | | 72 | |
| `repair-idle --nodes 180` | 78 | 107 | 200 |
| `repair-saturated` | 18 | 24 | 25 |
| `main --rate 500`, 30 s | 35, 33, 27 | 32 | 40 |
| ... read p99, ms | 252, 205, 184 | 178 | 250 |

"Before" is the older build of the first section. Without spreading, one node received 7 slots, and the last volume ended after 2.9 s instead of 2.3 s.
Early certification and the choice by tokens gained nothing here: no span waited for tokens, and no plan took over 113 ms without them. The other changes were
not measured by themselves. The rates differ by more than the durations, because the nodes held different amounts of data.

Two later runs of `main` failed on a busy host, and the older build did not run beside them. At 37% steal time, repair reached 8 MB/s and 1,428 reads were refused.
At 23%, with windows half as large again, it reached 23 MB/s and 557 were refused.

## What remains

The guess was wrong for 60 nodes: the steps outside the chain now take about 0.55 s of 2.3 s, and the disks take the rest.

- **Idle, 60 nodes.** The chains of 150 MB take 1.5 s, where the model of the disks allows 1.1 s. Even at that limit the rate would be about 90 MB/s. The likely
  cause of the difference is that a disk runs one repair operation at a time, and is idle while its node maps a buffer or checks a delivery.
- **Idle, 180 nodes.** The target allows 0.8 s for 160 MB. Two Raft commands, three round trips and their disk operations take 0.5 s, and the chains 0.6 to 1 s.
- **Saturated.** The share of 20% allows 30 MB/s.
- **`main`.** All disks are about 80% busy during the repair. A chain of 32 helpers takes 4 to 6 s while the window is full, and 2.5 to 2.8 s even for an almost empty
  volume. The likely cause is that each of its five sites asks its sources only after the previous site has answered. Asking both at once is unmeasured, and would
  need a smaller window.
