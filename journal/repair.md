# Repair: chains, fencing and failure handling

## Carrying the fewest rows

A group that lost m slots needs m - 1 rows from other sites. The plain way to plan that is to handle
each case apart: one loss, several, a whole group, a group spread over borrowed nodes, a copy from a
live holder. Those cases combine, with damaged ranges and excluded edges on top.

The planner instead solves each target over the cheapest helpers, orders the helpers by site, and
lets each hop send a basis of the targets' partial sums. The m - 1 rows then follow from linear
algebra, and no case is special. The tests execute every plan on coefficient rows:

| Losses in one group | Helpers | Fragments between sites, per chunk |
|---|---|---|
| 1 | 7 | 0 |
| 2 to 7 | at most 32 | at most 5(m - 1) |
| 8, newcomers in the same site | at most 32 | at most 36 |
| 8, newcomers in the other five sites | at most 32 | at most 35 |

The initial design says at most 5 fragments per row, 35 for a whole group. With no survivor in the
site, the last helper sends all 8 rows to the newcomers, not 7. Making a newcomer a relay would save
that one fragment in 36. It was rejected because it needs a hop that both stores and forwards, and
puts an unaudited newcomer upstream of others.

Measured once by `default_profile_recodes_one_loss_within_its_site_and_survives_two_bursts_of_ten`
(60 processes, 480 MiB of files, a very busy 8-core machine), in bytes per byte restored:

| Loss | Restored | Chains | Between sites | Audit proofs |
|---|---|---|---|---|
| One node | 8.0 MB | 7.00 | 0 | 0.13 |
| Then 8 nodes of one site and 2 of another | 143.5 MB | 24.4 | 3.5 | 0.23 |

A proof is 1 MiB whatever the span's length, so its share is large only for these small test volumes.
It goes to the coordinating gateway, which may be in another site.

## What can change after an audit

I5 needs more than an audit before the commit. Working through the interleavings showed four ways in
which audited bytes could differ from committed ones. None was found by a test.

| Interleaving | Guard |
|---|---|
| A chain times out, is repeated and audited, and then the first one delivers | A newcomer accepts data only between the begin and the finish of one run |
| A gateway resumes a generation while the old coordinator still writes to it | Runs are ordered by volume epoch, and the newcomer refuses older ones |
| The old coordinator's checkpoint arrives after its successor rewrote that range | A checkpoint is a compare-and-swap on the epoch |
| The newcomer is wiped between the audit and the commit | Registration aborts the transfers to that node |

The initial design gives each attempt a new generation, and also resumes from the audited prefix.
Both cannot hold, because the generation is in the file name. An attempt with the same slot, node
and row keeps the generation, and the epoch does the fencing.

## One commit per volume

A commit per group would restore some redundancy sooner, but each commit changes the matrix, so the
groups would have to be certified and committed in turn. All due slots of a volume therefore share
one certification and one commit, and their groups stream concurrently. A due slot waits up to half
of `repair_delay` for others that are almost due, because nodes that fail together are detected a
second or two apart. A fresh row is seeded by the matrix and the slot, so volumes with one history
draw the same row and share the verdict.

## A failure is retried once before anything is excluded

Excluding one neighbour turns 7 helpers in one site into about 32 in five. On a loaded machine one
timeout is weak evidence, so a helper, edge or newcomer is excluded only after a traced rerun fails
too ([integrity.md](integrity.md)), and for five minutes.
Chain errors are relayed by untrusted nodes, so a range is marked damaged only after
an audit of the helper itself. That audit does not end at the offset that the chain reported: a
false offset inside a record would make an honest helper report damage.

## Newcomers are chosen in two passes

The first version chose slot by slot. A group without a spare node could then borrow the only spare
node of another site before that site's own group had chosen, which sent two repairs across sites.
Groups now take their own sites' nodes first.

## Known gaps

- A damaged range is repaired into a new generation on the same node, which copies the intact ranges
  locally.
- The cluster's traffic counters omit chains that fail midway, and traffic that a gateway had not yet
  committed when it died.
