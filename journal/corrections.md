# Withdrawal, supersession and past answers

None of the rejected options was built.

## Where a correction is stored

A key's exclusion already passed through reservation, manifest copy and publication, and a recovery kept its highest revision. Corrections are
therefore a history inside that value. A separate kind of record would have needed its own copies, fences and recovery. Every segment of a copy
repeats the history, so it is limited to a quarter of a chunk, and to a third for withdrawals, so that a writer cannot block one.

## Closing warm reads

Gateways cache manifests without invalidation, so the catalog alone cannot close a file.

| Option | Verdict |
|---|---|
| Ask the shard on each read | One or two round trips between sites for every read |
| A counter per bucket in `cluster` that invalidates its cached manifests | No memory per file, but each withdrawal empties the caches, and the reload must be linearizable |
| The withdrawn keys in the `cluster` view | Chosen: one lookup in memory per read, with the staleness bound of access keys. Memory grows with the withdrawn files |

The publication writes that entry, so whoever finishes a pending change also finishes its withdrawal. It closes the key before the copy is stored,
and reopens it only afterwards. The higher revision wins, so repeats and their order do not matter. A recovery of `cluster` alone restores no
manifest copies, so it reads the withdrawals from the shards.

Each gateway acknowledges the last withdrawal of its view in `cluster`, and the command waits for the live ones.

## Superseding

The two keys are usually in different shards, so no single command can switch both. The new file is served from its upload on, and the old one is
hidden afterwards. Both are served in between, but never neither. Two concurrent commands that supersede each other's files can both pass the check and
hide both files, as two exclusions would.

## Past answers

`asof` compares with the times that gateways assign before a publication. An answer for a time within that gap can still change. Refusing such a
query while any older change is pending would close the gap, but one unreadable pending key would then block all of them. The marks of buckets have no history.
