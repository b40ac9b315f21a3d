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
