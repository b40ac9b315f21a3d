# Volumes that stay unreconciled

## Problem

Five fault schedules ended with the verdict "unreadable" after a recovery, although every node was up. The causes were inferred
from their volume tables and logs.

| Seed | Cause |
|---|---|
| 332 | Repair retained the files of placeholder holders, as in [seed 117](aimed-faults.md) |
| 318 | A volume was open during one disaster, and a holder was then wiped, so it stayed unreconciled. A second recovery lost its releases. Nothing was released in an unreconciled volume, and its holes blocked the release in nine others |
| 334 | Both. In the volume that two recoveries left unreconciled, repairs had also replaced so many original files that the holes never counted as irrecoverable |
| 532, 538 | A first run without some holders extended a volume over an uncommitted tail. The second run took that length for committed, and the shorter files of the other holders for superseded ones |

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Lost releases | A gateway repeats them in the unreconciled volume, if more files than the tolerance have the hole and nothing refers to it. It sends no deallocation | Lifting the mark would also truncate a tail that a returning file could complete |
| A retained file that its node does not list | It is no source where most other slots have a hole. One that is listed and fails its audit still is | Always ignoring it would release the records on disks that are only unmounted |
| An uncommitted tail in an unreconciled entry | Every original file counts against it, and the run that finds it irrecoverable releases it | Leaving that to a gateway loses the evidence if a holder is wiped first, as in seed 532 |
| Destroyed holders | `clast volume finalize` | After a recovery without survivors, the node table lacks the absent holders, so "every node is up" proves nothing. `clast cluster remove` cannot name such a node, and refuses a known one while a range needs it. A timeout would discard data that can return |

## Volumes whose holders are all back

Seeds 366 and 372 ended with an unreconciled volume after `LostAllGroups`. Their logs were not kept. Five repeats and 62 schedules with only
that fault did not show it again, so it is unknown which of these causes they met. The list comes from the exits of `adopt_files`.

| Cause | Decision | Rejected |
|---|---|---|
| A returned file has a superseded row. Its records counted as "may become decodable", so a tail waited forever, and so did a hole that got no mark | The wait ends when no slot can have another file and no node is absent. Marks and salvage then work as in any volume | Another special case for each kind of range |
| A key has a lost index, or no readable revision | It waits only for absent nodes, or for a read that the volume table says can succeed | Waiting for other unreconciled volumes lets two wait for each other |
| The files match the entry, but all have a hole. The scan failed each time, and so did `volume finalize` | A failed scan is repeated after an audit of every file | Always auditing reads 48 times as much |
| The files were never created | The wait ends if more holders than the tolerance provably have their old disks | Deleting the entry is reversible, but the change feed can delete only staging volumes |
| A file that a repair made kept the reserved write epoch if it had a hole, so the next recovery awaited another file | The reconciliation fences such files too | |
| A volume without an entry got one, long after the recovery, when nodes with its empty files were wiped | A gateway adds no entry while nothing decodes and an original file is empty. The files stay | An empty entry would truncate them on an inference |
| The retry delay doubles up to a week, also after a repair or a mark | Those reset it | |

A holder that is down at the end of a reconciliation still keeps its reserved write epoch until the volume is reopened. A volume also waits while
one of its keys has a pending change that cannot be published; the status then shows that error.

The harness noticed an unreconciled volume only if some range was marked, finalized every empty one, and finalized all after a wipe. It now
requires every volume to be reconciled after each round, and finalizes only those that had a file on a wiped node.

With these changes, seeds 366 and 372 passed once each, and so did the 41 schedules of lost groups that finished in a 5-minute run on 32 cores.
