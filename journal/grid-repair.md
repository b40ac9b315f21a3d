# Placement and repair on the grid

## The problem

With two or more losses in a group of the 48 slots, a repair has about 32 helpers. The grid has a second check for 42 of its 50 slots, but the planner knew only
groups, a staged file may not be a helper (I5), and urgency was a count of slots, so that 9 slots of one site would have been critical.

## The order of several losses

For m losses in a group of g slots, per chunk. The figures are calculated, and the planner's tests assert those of the chosen option for all 2,042 losses within one site.

| Option | Disk reads | Rows between sites | Helpers of a chain | Commits |
|---|---|---|---|---|
| A cross group for every slot | 5m | 5m | 5 | 1 |
| One chain that carries m - 1 cross groups into the site | 5(m - 1) + g - m | 5(m - 1) | 11 or more | 1 |
| The last slot is planned with the others, and repeats their chains | 10(m - 1) + g - m | 10(m - 1) or less | 5, and 11 or more | 1 |
| **m - 1 cross groups, a commit, then the group's check** | 5(m - 1) + g - 1 | 5(m - 1) | 5, then 7 or 8 | 2 |

The first option cannot restore a slot outside the cross groups, and doubles the traffic between sites for m = 2, the common case. The second reads m - 1 fragments fewer than the
chosen one, but it reads in the damaged site at once, and its sources add traffic within the other sites. With two commits, every volume of an outage gets down to one loss before any volume's last
slot is repaired, because the queue is ordered by margin, and the transfers needed no change.

A loss waits if local checks connect it to a slot of the current commit. Groups have no such connection, so they are still repaired in one commit by the same rule.
Newcomers are chosen twice: first for all due slots, so that none waits for a slot that has no newcomer, and then for the subset, because a slot that waits still counts towards the limit of its site.

Within one span, the planner repeats the cheapest check with a single loss, where cost is the number of sites and then of helpers. The result only orders the helpers, and Gaussian elimination
still finds the weights. The fallback to 32 rows, excluded edges, and salvaged files whose rows break a cross group therefore need no code of their own.

`clast simulate --repairs 2000 --search-steps 4000`, for failures with two or more losses in one group, per byte restored:

| | Disk reads | Bytes sent | Between sites | Distinct helpers of a repair |
|---|---|---|---|---|
| Groups, before and after this change | 12.7 | 13.9 | 2.18 | 33.1 |
| Grid | 6.7 | 6.8 | 2.63 | 17.3 |

A single loss costs 7.35 instead of 7, because 18 of the 50 slots are in groups of 9. The figures for groups, including the counts of certified matrices, are those of the old planner.

The first `clast demo` killed the first two slots of each group in turn. That is the grid's worst case: 8 of the 10 losses form a stopping set, and took 32 helpers each. It now kills random holders.

## Fresh rows

Of 300 fresh rows for each slot of the stored matrix, these were certified:

| Slots | Certified | Median time of a verdict, on a busy 32-core machine |
|---|---|---|
| 25, 33, 41, 49, in groups of 8 | 177, 149, 141, 143 | 3.1 ms |
| 7, 8, 16, 17, in groups of 9 | 69, 60, 76, 59 | 1.1 ms, and 4.3 ms at the 90th percentile |

The guess of one half held only for groups of 8. With 22%, 16 draws all fail in 2% of the repairs, and the slot keeps its row. Three fresh rows at once would seldom pass, so a grid gets at most one.
It gets none while several slots are down. The slot outside the cross groups is the last of its site to be repaired anyway, so that costs few rows: 1,120 of the simulation's 8,111 repaired slots got
one, of about 1,300 that were outside the cross groups. Skipping fresh rows only for urgent volumes was rejected, because every loss of the small profile is urgent, and the fault harness would never have seen one.

A resumed transfer is no longer certified again, because the volume table has only certified rows.

## Placement

The groups of 9 choose their sites first, and take the emptiest, which rotates them without any state. Over 12 seeds with 120 volumes on 180 nodes, the nodes' slots differed by 1 and
their unit rows by 5 to 7, against 2 and 4 to 6 for groups. A node that is borrowed from another site gets a slot outside the cross groups if one is left, so that losing that site still leaves
each cross group with one loss.

A new grid never has more than 10 slots in a site, and a provisional limit is not raised for its repair.
