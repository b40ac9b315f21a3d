# Nodes admit repair streams

## The problem

A node has 19 disks at ten years, but the limits were per node and per gateway. Gateways divided the node rate equally and ran at most 64 chains, a gateway ran four moves and none beside
four repairs, a sweep for moves paused 282 s at 140,000 volumes, and a failed disk was rebuilt through the link of its own node.

## Decisions

| Question | Rejected, by reasoning only | Chosen |
|---|---|---|
| A chain needs a permit at 9 disks | Refusing and retrying: if each disk is full a fifth of the time, 13% of the attempts succeed, a chain of 32 starves, and no order holds. Waiting with permits held deadlocks | Return all permits, queue at the busiest disk by margin, and then ask the others without waiting |
| One finished chain wakes a waiter at each of its disks | One limit: they refuse each other | A chain that has left a queue may take the other disks to twice their limit |
| The unit of the limit | Streams: a slot of 4 MiB would count like one of 32 GiB | Batches in flight |
| A node's rate | Pacing each batch, which the detection of stalls would take for a slow helper | A reservation that is never refused. The node returns its backlog in bytes, so a raised rate applies at once |
| Which disk has a slot | Naming it in the volume table | Only the node knows. It also gives a new transfer the disk with the fewest unfinished ones |
| A budget for moves | A share for each gateway | Every gateway counts the transfers in its view, and starts one move at a time |
| A lost slot of a live node | Always elsewhere: it has to move back | Elsewhere once its node has 0.1 s of transfers |
| A cross group | Five hops that each store and forward | Four sources and one hop that combines. The bytes between sites are the same |

## Measurements

The testbed's emulated disks and links, one run each, on a 32-core machine that other work kept 100% busy. "Before" is `0472e70b`. **The changes were not measured one by one.**

### The main scenario

`main --tenth`, with release builds and clocks slowed 4 and 5 times. "After" has all decisions of the table.

| | 500 reads/s: before | After | 1,000 reads/s: before | After |
|---|---|---|---|---|
| Repair of 370 to 390 MB, from the failure: start, half, 90%, all, s | 6.7, 10.5, 12.6, 14.8 | 6.5, 9.8, 11.6, 12.0 | 6.2, 13.3, 18.5, 20.9 | 6.6, 12.2, 18.4, 19.2 |
| Repair, MB/s | 46 | 67 | 27 | 31 |
| Read p99, ms | 119 | 105 | 196 | 175 |

Another run of "after" at 500 refused 4,464 reads while the testbed's threads waited 9 ms per timeslice for a processor, and is not counted.

Why the last were last, at 500: before, the first step of a volume took up to 4.7 s for 5 MB, which includes the wait for the gateway's paced window and five hops between sites, and its second step could only follow.
Now the sampled spans take 0.4 to 1.8 s after up to 1 s in a queue, and the last ones are second steps, which all read the site's 8 remaining disks. Planning, the audit and the commit add about 0.35 s to a step.

### Where the rate is the limit

`transfers --disks-per-node 2 --data-gibibytes 25 --node-buffer-pool 32MiB --set-options='--node-repair-rate 32MiB'`: 84 nodes, in real time. A node with 19 disks is in this regime by default.
"After" is a debug build, which also has linear chains. About half of the volumes have full slots of 69 MiB. The limit spreads the work of a site evenly.

| | Join of 3 nodes | A disk | A node | 3 nodes | Drain of 3 nodes | All at once |
|---|---|---|---|---|---|---|
| Before: s; limit, s | 35.4; 12.3 | 3.7; 2.3 | 12.0; 8.3 | 27.1; 18.7 | 28.0; 16.1 | 93.1; 19.0 |
| After: s; limit, s | 30.3; 13.1 | 10.3; 2.7 | 16.2; 8.6 | 35.7; 19.8 | 18.2; 14.9 | 44.7; 19.0 |
| Share of the limit (target 60%): before; after | 35%; 43% | 60%; **26%** | 69%; **53%** | 69%; **56%** | 57%; 81% | 20%; 43% |
| After: time of the last 10% of the bytes (target 20%) | 6% | 0% | 0% | 19% | 14% | 21% |
| After: time for which the busiest disk worked | 11% | 9% | 13% | 12% | 12% | 11% |

"Before" also counts moves that the event did not cause, in the join and in the last column.

- **Repairs of so few slots became slower.** Spans streamed for about 0.6 s and waited up to 10 s for a node's rate. In the loss of a node, the last spans started 1.5 s apart, which is 50 MB at the rate of one node:
  a helper that is in nearly every volume sets the time, at 14.6 s if it is in all. The old program's 12.0 s is below that, so it may have exceeded the rate: each gateway had its own burst and its own unpaid last span.
- **A hop that combines takes 4 s of its node's rate at once.** With 16 MiB/s and only such chains, a disk took 30 s where 4.4 s is the limit, and spans waited up to 14 s while other nodes were idle. A throttled chain therefore becomes linear after
  its first span. Shorter spans, and a linear first span, were not tried.
- **The join shares its 14 volumes** with 2.5 GB of other moves, because a volume has one commit under way at a time. In the run at 16 MiB/s, where those came later, the first 19 moves took 26 s for 1.2 GB, which is about the rate of three nodes.

### Where the disks are the limit

The same command without the rate, slowed 3 times, with release builds and an earlier form of the scenario. The testbed rejected most columns because threads waited for processors.

| MB/s; share of the limit | Join | A disk | A node | 3 nodes | Drain | All at once |
|---|---|---|---|---|---|---|
| Before | 186; 28% | 34; 31% | 119; 25% | 106; 15% | 221; 27% | 276; 14% |
| After | 229; 25% | 69; 17% | 124; 26% | 131; 20% | 236; 29% | 258; 10% |

This shows no gain. A disk has about 4 slots, so the limits are 0.7 to 3.5 s, and one full slot alone takes about 2 s from its plan to its commit. The limit has no seeks, which took about 30% of the disk time.

## Not measured

- The full size, a second size of `transfers`, `transfers` beside reads, and slow helpers on the testbed.
- 140,000 volumes. The pause of 2.8 s after an event and the 20 checkpoints a second are calculated. The metadata benchmark cannot show them, because its nodes have no slot files, so its gateway suspects the metadata and starts no transfer.
