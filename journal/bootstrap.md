# First bootstrap

## Problem

Processes start in any order with the same few seeds, and nobody runs an "initialize" command. A wiped seed looks
exactly like a new one, and a second, empty cluster or catalog shard would answer 404 for acknowledged files.

## Options

Only the last was built; the others were rejected by reasoning, not by measurement.

| Option | Why not |
|---|---|
| The first seed starts a one-voter group and grows it | A wiped seed starts a second cluster, and early writes are on one disk |
| A majority of the seeds agree | Two wiped seeds of three are enough to start over |
| A one-time token from `cluster init` | Safe only until someone redeploys a seed from its original configuration |
| Every seed and 48 nodes report no memory of a cluster; any memory vetoes | Chosen |

The veto travels in both directions of every discovery message, so it spreads from one surviving process, and the
leader contacts the seeds twice a second. No automatic rule can be complete: 48 wiped nodes that include all seeds
and are cut off from the rest are in the same state as a new cluster. `may_bootstrap = false` closes that case, and a
random bootstrap ID in every replica keeps two clusters from merging logs or deleting each other's replicas.

## Exactly-once catalog shards

openraft's `initialize` works on any empty replica, so a retry after a wipe would create an empty shard. Instead,
nodes are first enlisted and return random IDs; the cluster group commits those IDs; and a node writes the shard's
first log entry only if its disk holds one of them. That entry is identical on all voters, so the request can be
repeated at any time by any leader.

## Seats

Shards are created as soon as 48 nodes have registered, which may be a small part of the cluster. The first
planner sketch never moved a live voter and would have left every shard on those nodes. Leaders now move a seat
when a node has more than two. A member counts only the seats of groups ordered before its own, because otherwise
all groups would leave an overloaded node at once.
