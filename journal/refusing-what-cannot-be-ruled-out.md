# What cannot be ruled out is refused

## Problem

Two wrong answers were accepted as known issues, because the running nodes look the same as in a harmless history:

- After a restored backup without any holder of a volume, [its later keys got 404](bugs/undecodable-tail-after-restore.md) and accepted other bytes.
- A recovery from nodes that had missed a withdrawal [served the file](bugs/withdrawal-on-unreached-nodes.md).

Both entries concluded that no fix exists, on the premise that the harmless history must be served. P4 allows a refusal, so the premise was wrong.

## Absent keys

A gateway used to refuse only with a manifest copy in hand. It now refuses unless the listed files rule out a committed tail, or decode it. A failed examination and a lack of volume marks count too,
which replaced the rule that a failed check keeps an earlier suspicion.

| Question | Chosen | Rejected |
|---|---|---|
| How many files without a tail rule one out? | More than the tolerance | One, as before: a backup can include the slot files of some nodes |
| A file that a running node has lost | It may have had the tail | Ignoring it, because nothing can return: the key would still accept other bytes |
| Evidence that avoids the refusal | None is added | A mark on 12 voters before each acknowledgement, which costs synced writes for every key |

The cost: a gateway that starts while 38 holders of any volume are down refuses absent keys, although no backup was restored. Each such volume needs its own `volume finalize`. Running gateways are not affected.

## Withdrawals

| When the groups stay closed | Result |
|---|---|
| 12 absent nodes, which is a quorum | Rejected. Every real disaster has that many, so the option would become a habit |
| After every recovery without a survivor | Rejected. No number of answers could end it |
| 38 absent nodes, or more unknown holders of one volume than the tolerance and the registered absent nodes explain | Chosen. An acknowledged withdrawal has a manifest copy, whose 48 holders were running and have stored it |

The old expected failure rolled back the disks of all nine nodes, and left none absent. That state is byte for byte a cluster without a withdrawal in which every node answers, so no rule that ends with enough answers
can refuse it. `test_files_stay_closed_while_only_absent_nodes_may_have_a_withdrawal` rolls back enough nodes to decode the file, and leaves the others absent.

## Nodes that no table names

Without a survivor, the rule above counted only the nodes that answered or left a trace. If a volume was wholly on the others, the recovery reported no loss, and its keys got 404.

| Option | Result |
|---|---|
| The operator states the number of nodes | Rejected. Every recovery of `cluster` would need a new option, and a wrong number goes unnoticed |
| Every node stores every name | Rejected by calculation. At 3,000 nodes, each starting gateway would send over 1 GB |
| Every node stores the count, among its restrictions | Chosen. It is one ticket for each change of the membership, and all gateways sign the same bytes |

The count is a pair, names that ever joined and those that left, so that a later value is greater. Retired nodes hold nothing, and must not count: weekly deaths would otherwise close every recovery within a year.
The same condition now also needs `--accept-data-loss`, because an unknown volume hides keys as well as withdrawals.

What remains is nodes that joined while every answering node was down. Those nodes are byte for byte the same as without the joins.
