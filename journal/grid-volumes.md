# A layout for each volume

## The problem

The [grid](grid-code.md) has 50 slots, and stored volumes have 48. The profile was permanent for a cluster, and about 80 files took the slot count or the groups from it.

## Where the layout is named

| Option | Result |
|---|---|
| A second profile, which each volume names | Code that kept using the cluster's profile would compile, and be wrong only for slots 48 and 49 |
| In the volume's ID, which tags authenticate | Needs no header, but IDs are ordered for the newest volume, the tag keys and the volume marks |
| Inferred from the verified rows in a recovery | Unit rows of both layouts can coincide, and a few files may be all there is |
| **A `Layout` type, and no slot count on `Profile`** | The compiler listed every use. The volume table names the layout, and slot headers of version 3 stand for a grid |

No tag covers a header. A recovery without an entry takes the layout of most nodes with verified files, and an entry yields only to more than 10 nodes. A few false headers can therefore
delay a volume until honest holders return, but cannot fix the wrong layout. Fragment files do not name the layout, because decoding needs only k.

## When a gateway opens a grid

A new cluster's layout is in its bundles, so it outlasts a recovery of the settings, and an upgraded cluster has none and keeps its groups. With exactly 50 nodes a grid would leave
no spare node where groups leave two, so it needs 52. Below 50 usable nodes, uploads fall back to 48 slots. A cluster of 60 that loses a site and one more node can repair groups
completely, and a grid only to 49 slots.

## Reads

A lost run takes the cheapest local check, at 15 ms plus the estimated delay for each run that is not fetched anyway. A check may rely on a second lost slot that another check recovers,
which costs 11 runs instead of 32. The result only orders the candidates of the existing solver, so whole stripes still take one coded row for each loss.

## What the tests found

Of 1,538 tests, about 25 failed with the grid as the default. Nearly all had chosen holders by the rows of the 48 slots, or counted on depth 8. One found
[a bug of both layouts](bugs/replaced-copy-on-first-scanned-slot.md). An independent tester (a model) found that status gave a stopped group of 9 a margin of 1, and no lost file or wrong byte in 51,525 requests.
The fault harness then passed 24 of 24 new seeds with the small profile and 3 of 3 with the default one, of which about half had grids.
