# Rejoin and cold start

## Problem

A restarted voter may have an old disk, and fjall can truncate a damaged journal silently. Such a voter has forgotten
acknowledgements that others count. openraft has no "do not vote yet" switch, and gating every restart deadlocks a
group whose majority restarts. `old_disks_do_not_lose_a_commit` builds the losing case: a quorum of five in which
nobody has a committed entry.

## Decisions

The alternatives were rejected by reasoning; none was measured.

- **A restarted replica runs no Raft instance.** The alternative, a running instance with votes filtered, still
  acknowledges appends under its old ID with a log that may have gone backwards.
- **IDs are random, and every message names its target ID.** A counter would repeat on a restored disk. The refusal
  of a message tells the leader about the restart, so intact, old and empty disks take one path and there is no join
  request.
- **One coordinator cold-starts all voters.** If each voter resumed on its own, the last 11 would see a running
  quorum and rejoin, which means membership changes after every full restart. The coordinator fences all replicas,
  plans again from their final logs, and resumes them together.
- **A disk resumes only an ID that it has run.** This is stricter than the initial design, and recognizes some old
  disks. An empty disk counts as an answer but never votes.
- **The new term is 1,000 above the highest reported,** to pass a candidacy known only to absent voters and an old disk.

The initial design does not cover a cold start in the middle of a rejoin, when one node has an ID in each half of a
joint membership and can run only one. The planner gives such nodes their old IDs until the old half has a quorum,
and their new IDs otherwise.

## What went wrong

- A dead voter that the node table still listed as up was selected as its own replacement, so nothing happened.
- A newly enlisted replica saw a leader whose membership did not list it yet, and deleted itself. The leader added
  and removed the same learners every 0.8 s. Deletion now requires 5 s without a leader, checked under the lock that
  enlistment holds.
- A review found that former voters, having deleted their replicas, answered like empty disks. Eleven long-dead
  voters and one restored disk could then have resumed an obsolete membership. Deleted replicas now leave a tombstone
  with a committed log ID, which vetoes any plan with a less advanced log.
- The other voters' backoff first ran from the moment 13 had answered. On an overloaded machine it had expired by
  the time the last voter started, so many coordinated at once. It now runs from the end of the grace period and
  restarts when the term changes, and those voters survey every 3 s instead of every 0.5 s.

| Two SIGKILL restarts of 60 nodes (dev build, 8-core machine, load average 75 to 83) | Before | After |
|---|---|---|
| Cold starts for 6 group restarts | 8, and dozens of failed attempts | 6, none failed |
| `clast dev up` | 26.9 s, 12.6 s | 15.5 s, 9.8 s |

The two changes were not measured separately, and the times are noisy at that load.
