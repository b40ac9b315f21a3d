# Where a transfer's time goes

## The problem

At full size, repair beside 5,000 reads/s ran at 243 MB/s against a target of 400, with the disks 35% busy. It restores 1.36 GB in slots of about 4 MB, all at once, so its rate is that of the
slowest volume: two steps, each with two Raft commands and a chain. Gateways now time each phase (`clast_repair_phase_seconds_total`), and the testbed prints the means.

All runs here are single ones, with emulated disks and links, on a 32-core machine that other work kept 100% busy. "Before" is a release build of `ae64a39d` with the timers, and "after" a debug build.

## Short slots

`main --tenth --nodes 120 --rate 300 --data-gibibytes 3` has the slots of the full size, and enough nodes that two of them have seldom exchanged data. A tenth has 10 nodes in a site, so its disks are the limit instead.
The clocks were slowed 5 and 8 times. **The testbed rejected "before"**, because threads waited 1.5 ms for a processor. That made a round trip about 40 ms instead of 31, and explains a part of every difference.

| Median, ms | Before | After | Change |
|---|---|---|---|
| Drawing and certifying rows | 0 | 0 | |
| The command that begins the transfers | 118 | 84 | |
| Opening the new file | 77 | 48 | |
| Permits | 43 | 31 | |
| A chain across sites (first step) | **1,199** | 487 | Padding |
| A chain within the site (last step) | 268 | 181 | |
| Sync | 75 | 56 | |
| Audit | 95 | 60 | |
| The commit, and a new view | **219** | 87 | Long poll |
| A volume with two steps: the first; the second | 2,000; 800 | 900; 600 | |
| Start of the first repair to the last commit, in the logs | 4.9 s, or 3.6 without one chain of 32 helpers | 2.3 s, with no such chain | |
| The testbed's rate for 190 MB, which includes its polling | 37 MB/s | 65 MB/s | |

The phases without a change fell by about 30%, which is the effect of the machine.

- **Cold connections.** A chain across sites took 1.1 s for 2 MB and 1.35 s for 7 MB. Its two edges each took three round trips for a handshake and about eight for TCP's slow start, one after the other. The gateway now has each hop that
  combines exchange padding with its peers in other sites, while it opens the file and obtains the permits. That is 1 MiB once per connection, and at most a quarter of the span. A long slot gains almost nothing from it.
- **The view.** A linearizable refresh followed each commit, and waited for the refreshes of other volumes. The watcher's long poll brings the change with the response.
- **The ramp.** Nodes that failed together were due up to 0.6 s apart, and with 20 nodes by calculation 1.3 s, because a failure was dated by the phase of its probes. It is now dated from the first request that was not answered, at most
  2 s earlier. This is not in "after".
- **The tail** is a group of 9 that loses both slots outside its cross groups: 1.3% of the volumes, with a chain of 32 helpers over five cold edges, which took 1.9 s. The padding applies to all edges at once, and
  the first batch now asks the sources of a site together with the previous site. Neither was measured on such a chain.

| Rejected, by reasoning only | Why |
|---|---|
| One step, with a cross group for every slot | It doubles the traffic between sites for two losses, and a quarter of those volumes would still need two steps |
| The new holder combines | One edge fewer, but its link and its site's would carry five rows for each |
| Short first batches, so that the slow starts overlap | It saves four round trips, for three seeks on each disk |
| Starting a chain of 32 helpers in the first step | It would carry twice as many rows between sites |

## Where the rate is the limit

`transfers --disks-per-node 2 --data-gibibytes 25 --node-buffer-pool 32MiB --set-options='--node-repair-rate 32MiB' --time-dilation 2`, on 84 nodes. The testbed rejected all columns but one for waits of 0.3 to 2.3 ms for a processor.

| | Join of 3 nodes | A disk | A node | 3 nodes | Drain of 3 nodes | All at once |
|---|---|---|---|---|---|---|
| Before: MB; s; limit, s | 1,232; 21.6; 12.2 | 304; 11.4; 4.9 | 507; 14.1; 8.5 | 1,535; 29.0; 17.2 | 1,460; 17.3; 14.5 | 5,903; 41.4; 19.0 |
| After | 1,186; 11.9; 11.8 | 147; 2.9; 2.3 | 500; 12.6; 8.5 | 1,573; 24.6; 19.0 | 1,555; 19.4; 15.4 | 5,674; 39.8; 18.2 |
| Share of the limit (target 60%): before; after | 57%; 99% | 43%; 80% | 60%; 68% | 59%; 77% | 84%; 80% | 46%; **46%** |
| After: time of the last 10% of the bytes (target 20%) | 12% | 0% | 0% | 10% | 13% | 11% |
| After, mean ms: waiting for a node's rate | 2,777 | 189 | 3,068 | 3,633 | 4,483 | 3,321 |
| ... a chain within the site; across sites | 942 | 280 | 563 | 447; 2,054 | 400 | 517; 1,600 |
| ... the audit | 641 | 146 | 312 | 306 | 271 | 314 |
| ... all other phases | 334 | 250 | 258 | 274 | 246 | 262 |
| After, with `--nodes 120`, where a fifth is 4 nodes: MB; s; limit, s | 959; 8.4; 7.1 | 221; 5.5; 2.4 | 439; 12.8; 5.0 | 1,296; 21.7; 12.3 | 1,386; 13.9; 10.3 | 4,882; 28.7; 12.7 |
| ... share of the limit; time of the last 10% | 85%; 18% | **44%**; 0% | **39%**; 0% | **57%**; 8% | 74%; 16% | **44%**; 8% |

A first span with sources took 4 s of one node's rate for a third of a slot, and the rest then queued again. A chain is now linear from the start if its sources would shorten the span. That should explain the three repairs, although
the disk had half as much data in "after". **The join's gain is not from a change:** "before" had 2 GB of unrelated moves in the same volumes. The limit ignores a node's burst of 1 s and that its last span is not waited for, which flatters short events.

## Many volumes

`cargo bench --bench metadata -- --transfers --volumes N --nodes-per-site 60 --shards 1 --voters 3`, as a debug build: 360 nodes with 6,840 disks, three gateways and no repair delay. All data is released, so transfers send
commands as fast as they can. **140,000 volumes were not measured:** loading them took 27 minutes, and 600 nodes need more than the machine's 20,000 file descriptors.

| 20 nodes | Volumes | First commit after | Slots/s | Certification, of a transfer's time | Another command: median; p99 |
|---|---|---|---|---|---|
| Are filled | 7,000 | 0.2 s | 54 | 9% | 28; 111 ms |
| | 56,000 | 0.04 s | 138 | 12% | 10; 33 ms |
| Are drained | 7,000 | 0.4 s | 116 | 27% | 23; 83 ms |
| | 56,000 | 0.7 s | 276 | 36% | 7; 26 ms |
| Die | 7,000 | **20.3 s** | 231 | 0% | **1.4; 3.9 s** |
| | 56,000 | 3.2 s | 1,130 | 0% | 4 ms; **1.4 s** |

No command failed. After the deaths, each gateway starts 256 volumes at once, and only that bounds its commands. The smaller run was slower throughout, so the busy machine affected it more. Whether its 20 s are their plans, the detection or an election was not examined. A smaller limit on the volumes that
are being planned or begun is the next thing to try.

## What stands in the way

- **A helper in every volume.** On 120 nodes, the node's 439 MB took 12.8 s, and one node needs 13.1 s to send that much. The limit spreads the work over the whole site, but a single loss has fixed helpers, and the node had about six full slots.
  Cross groups could relieve such a helper, for five rows between sites.
- **Beside 1,200 reads/s at a tenth**, repair ran at 33 MB/s with a read p99 of 163 ms. Permits took 1.6 s and chains 1.0 to 1.3 s, because the site's 8 disks are the limit. At [full size](full-size.md#with-the-fair-queue-and-the-new-transport), it ran at 373 MB/s beside 5,000 reads/s.
- **All at once.** The scenario has 14 volumes with data, each of which lacks a slot, and a volume under repair is not moved. The last repair ended at 33 s in "before", and the join and the drain mostly followed it.
- **Where the disks are the limit**, nothing was changed or [measured again](repair-admission.md#where-the-disks-are-the-limit). A batch takes 21 ms and its seek 8, so a busy disk gives 72% of the limit. The audit of a slot of 69 MiB follows its only span, which leaves a
  single slot about 44% (calculated). `transfers` beside reads was not run.
- **CPU time.** Repairing one node's 140 to 200 MB on 60 nodes with TLS took 118, 156 and 207 ms per 4 MiB with `3f7d973d`, and 118 to 239 (median 161, six runs) with "before". About half of that is the idle cluster during the detection, so the method cannot show a gain. Nothing here lowers it.

## Slow helpers

The slots of one group shared their spans, so one failed helper cancelled the chains of all, and their stored prefixes were lost. Each slot that has a cross group of its own now advances alone. That was not measured on slow machines.

## A second site's reboot

A volume that is opened while a site is down has 10 slots in each other site. With `--rebalance off` they never moved home, so `ok-to-stop` rightly refused every other site. Slots now return regardless of that setting
if a site's loss would leave a smaller margin than a group's. A pilot whose site exceeds the tolerance still waits for rebalancing.
