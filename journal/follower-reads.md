# Manifests from followers

In an archive of billions of files, most reads are of a manifest that no gateway has cached. Each cost a round trip to the shard's leader, 34 ms on the testbed. Worse, the leader was the only source:
with `main --tenth --seconds 20 --cold-manifests`, the failure of two nodes gave a p99 of 5,145 ms and 63 refused reads, probably because lookups waited for an election.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| Followers get a read index from the leader | It is the same round trip, and fails with the leader |
| Leader leases, or leases of followers | Safety would depend on clocks |
| A follower also checks the withdrawal in its shard | It can lag, so that promises nothing. A cached manifest already learns of withdrawals through the gateway's view of `cluster` |
| A follower's manifest is treated like a cached one, and its "not found" is ignored | Chosen. A published manifest is immutable and has a MAC, and the read path already copes with an old revision |

A follower refuses if it is damaged, is of another history, has not become a voter again after a restart (I7), or has had no leader for 5 s. The last bound is not needed for the content. It keeps a removed or cut-off replica from answering indefinitely.

The first version skipped the followers if the leader was in the gateway's site, and asked the leader after one failure. Both leave a read waiting when the failed node is the leader, so a gateway now tries three voters of its site first.
A site without a voter asks the leader. Choosing the nearest site by latency was not built: the default profile has 23 voters.

## Measurements

Single runs, with clocks slowed 4 times, on a busy 32-core VM, without LTO. Slowed clocks hide three quarters of the CPU time.

| | Before | After |
|---|---|---|
| `main --tenth --seconds 20 --cold-manifests`: p99; refused reads | 5,145 ms; 63. In a second run, a p99 of 122 ms | 96 ms; 0 |
| `fdsn-cold --catalog-shards 32`: median of a HEAD with an uncached manifest; a cached one | | 0.28 ms; 0.05 ms |

Whether a failed node led a shard was not recorded in any of these runs, so they do not prove that reads survive that case.

An absent key now costs a local call more. A file that was published less than a heartbeat ago can be missing at the follower, and then costs what it did before.
