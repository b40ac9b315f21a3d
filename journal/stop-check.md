# Deciding whether a node may stop

## Problem

The upgrade procedure said to wait until `clast status` showed no node down. Status follows the failure detector, so a
script that obeyed it stopped 12 nodes, each after a "safe" verdict. The verdict was also "safe" with 2 of 9 voters dead in a
cluster without data, and while a shard's leader failed every time query on a corrupt table. With a repair that could never
finish, the headline was "The data is safe, with reduced redundancy". `tests/test_status.py` shows three of these on 0.2.0.

## A separate check

| Option | Why not |
|---|---|
| A faster failure detector | Any lag leaves the race, and short timeouts declare busy nodes dead |
| Probe every node in every status report | One gateway with a bad link would raise the alerts for unreadable data, and its counts would disagree with `volume show` |
| Reserve each stop in the `cluster` group | It would also cover two operators at once, but it needs a new command, which cannot be used during the upgrade from 0.2.0 |
| **A read-only check that probes** | Chosen. It uses only `Probe` and `Inspect`, which 0.2.0 nodes answer |

The command-line client has no node credentials, so a gateway makes the check. That reversed the upgrade order: gateways
first. They store nothing, so `/health` suffices for them.

A margin of 2 lets exactly one holder stop in the small profile, so that profile needed no exception. Only tolerances of 1
and 2 do. Quorums keep the same margin, which is always at least the one spare voter that a cold start needs if the
tolerance is 2 or more.

A stop of writes is a warning by default, because a cluster without a spare node could otherwise never be upgraded.

Two refusals would have been permanent. An undecodable range has a negative margin until its files are uploaded again, so an
option leaves out exactly those ranges. The other was found by running new gateways against 0.2.0 nodes with a corrupt table:
the first version refused to stop the failing leader, although that is the remedy.

## Failing queries

The corrupt table failed time queries, but neither writes nor listings, so no fixed test query would have noticed. Remembering
a failure for some minutes would be wrong in both directions. The Raft client keeps the last 8 distinct queries that a
leader refused, and each report repeats them until they succeed. The other gateways [learn of it](bugs/unshared-query-failures.md) with its lease.

## Announcing a shutdown

In format 2 the node commits its own state, fenced by its registration number. In format 1 it sets a flag in its probe answers,
and one gateway commits the change without waiting for a majority of the probers.

Two cases were found by reasoning about a shutdown of the whole cluster. Every node would be marked down, and at the next
start the slowest ones would have used up their repair delay; so the command does nothing while no gateway is live. And the last
nodes would wait for a quorum that has exited; so the wait ends when most voters do not answer.

## Handing over leaderships

A stopping leader transfers its groups before it announces the shutdown, because the announcement is itself a command of `cluster`. The leader's
reports of its voters are up to 2 s old, and a batch of nodes gets SIGTERM at once, so it asks them again and leaves out those that are stopping.
A node that is signalled just after it answered can still receive a group, and therefore checks once more before it exits.

With nine nodes on one busy 8-core machine and debug builds, the slowest listing after a shard's leader got SIGTERM took 3.31, 3.59 and 3.15 s
on `8d55c92`, and 0.14, 0.24 and 0.37 s with the handover.

No coordinator spreads the leaders. Each node compares its own count with those of the voters, and transfers only across a difference of two,
which cannot oscillate. A preferred leader by hash was rejected: it would move a group a second time whenever that node returned.

## Batches

Running the full check for each candidate node would visit every slot a hundred times for one site. The planner instead computes each volume's
margin once, and charges one unit for each holder in the batch. That can only overestimate, and the full check then runs once for each batch.
