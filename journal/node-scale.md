# Many nodes and wide Raft groups

Figures are single runs of release builds on an 8-core machine with data on tmpfs, unless stated.

## The cost of a commit

A commit with 23 voters took 11 ms of CPU time. openraft sends every follower a second message that only announces the
commit, and each follower then wakes a blocking thread to apply one entry. Only leaders answer clients, so nothing needs
either. The load was 200 or 800 `CreateMultipartUpload` requests; the time is that of all 48 nodes.

| Variant | 1 client: CPU, rate | 8 clients: CPU, rate |
|---|---|---|
| Before, with glibc's allocator | 11.4 ms, 404/s | 3.2 ms, 1,758/s |
| The new build with all three measures off | 14.4 ms, 332/s | 4.2 ms, 1,343/s |
| Only: no message that just announces a commit | 8.8 ms, 420/s | 3.0 ms, 1,872/s |
| Only: followers apply at heartbeats | 8.6 ms, 432/s | 2.5 ms, 1,970/s |
| Only: the 9 slowest followers get a batch every 100 ms | 8.0 ms, 441/s | 2.3 ms, 2,229/s |
| **All three** | 3.8 ms, 589/s | 1.7 ms, 2,600/s |

The gap between the first two rows is not explained; the allocator and the RPC server also changed between them.
Batching has a price that tmpfs does not show: a commit waits for the 11th of 13 fsyncs, not of 22, and for up to 100 ms
if three of the 13 stall together.

## Quorum loss under CPU starvation

The guess was a state that sustains itself: split votes among 23 candidates, or leaderless replicas surveying each other.
Two experiments on 48 nodes, with a development build, found none.

| Condition | During it | First commit after it |
|---|---|---|
| 1.4 s round trip between nodes | Commits | |
| 2.4 s | Refuses everything, but keeps its leader | 1.4 s |
| 4 s | Leaders resign and are elected again | 3.1 s |
| All nodes together get 0.02 cores | Leaders resign | 4 s |

openraft refuses writes when the newest message that a quorum has acknowledged was sent more than one lease ago, and the
lease was 2 s. A starved group therefore stops outright, and stays stopped for as long as the starvation lasts. The
original incident was not reproduced, so this is the likely explanation, not a proof.

openraft ties the lease to the election timeout and campaigns after their sum, so a longer lease slows failover. Followers
now start the first campaign themselves when the lease ends, which allows a lease of 3 s. The group then commits at 2.4 s,
and failover took 3.19 s before and 3.18 s after. The limit has moved, but it still exists.

## Idle cost

The longer lease allows a heartbeat every 750 ms instead of 400 ms. A follower also woke six times a second for its own
timers, and now does so less than twice. Together they took a follower from 3.4 to 2.0 millicores, and the busiest leader
from 39 to 21, at 300 nodes; the earlier run shared the machine, so part of that may be noise. A leader also ranked every
node every 400 ms, and now does so only when its seats or the node table have been refreshed.

## Start-up

With six gateways, 100, 300 and 600 nodes were ready in 3.4, 4.6 and 7.6 s, but 1,000 took 30 and 35 s. The guess was
handshakes from hedged leader searches. The logs showed instead that the cluster had a leader for 22 s before anyone found
it: no seed had a seat, and each looked for a voter among four random contacts. A new leader now tells the seeds.
The start-up times in docs/sizing.md were measured before that change.

## Failure detection

A paused node was detected after 17 s, where two probe timeouts explain 12. Three gateways vote by compare-and-swap on the
revision from before their probe, so the first vote invalidated the other two. A prober now accepts revisions that only
added votes, and detection took 12.2 s among 3,000 nodes.

## Removing a gateway

A new command would be rejected by voters of the earlier release and applied by the others, and their change logs would
diverge during an upgrade. Removal therefore renews the lease with the highest count and expires it.

## Left alone

- Probes are linear in the nodes: three every 2 s for each.
- A seed has up to three connections per node during a first start, until they have been idle for a minute.
