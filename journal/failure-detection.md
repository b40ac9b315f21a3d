# Failure detection: committed votes, and leases counted in renewals

## Problem

The initial design has three gateways probe each node and commit only state changes. It does not say
what happens when they disagree. With a single up/down field, a gateway that cannot reach a node
marks it down, one that can marks it up, and they repeat that at every probe. Each flip is a commit
on 23 voters, restarts the repair delay, and makes writers abandon the node's volumes. This was found
by reasoning about one-way partitions before the code was written, not in a run.

## Options for nodes

Only the last was built, so the others have no measurements.

| Option | Why not |
|---|---|
| Only the first of the three probers decides | One gateway with a broken link takes its whole share of nodes out of service |
| Commit only when one's own observation changes | A node that registers and dies again before any probe reaches it stays up forever |
| Back off exponentially after being overruled | Still flaps, only more slowly |
| Ask the other probers before deciding | Gateways have no RPC listener, and would need one only for this |
| Commit each prober's vote; a majority decides | Chosen |

Every prober evaluates the same rule on the same committed votes, so a constant disagreement costs
one commit and then none; a unit test in `health/liveness.rs` counts them. A dead node costs three
updates instead of one, and each gateway batches its updates.

The first version of the rule, "down exactly when a majority suspects it", was wrong. When a gateway
joins, it becomes a prober that has not voted, the majority disappears, and a dead node is up for
one probe interval, which restarts its repair delay. A gateway now only moves the state towards its
own verdict.

The price: with two gateways a majority is both. If one of them dies together with a node, the node
is declared down only after that gateway's lease has expired. Reads and writes do not wait for this;
they react to their own errors.

## Gateway leases

Expiry times in the log need synchronized clocks. A timer on the observer's monotonic clock does not,
but after a period without a quorum every timer has run out, and the first gateway to reconnect
expires all the others and seals their volumes. So a lease is overdue when the log shows five renewals
by the observer and none by the holder. Whatever stops everyone's renewals stops the observer's too.
