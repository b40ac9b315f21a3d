# Membership: moves, rate limits and retirement

Repair alone left a joining node empty and a borrowed slot in the wrong site for ever, and every node that had ever
registered kept a table entry and a probe task. Options without figures below were rejected by reasoning, not built. The
figures come from the small profile on an 8-core machine with a load average above 100.

## Who plans moves

| Option | Problem |
|---|---|
| One gateway plans for the cluster | Needs a leader and a stored plan, which goes stale with every failure |
| Every gateway computes the same global plan | Views differ, and a plan visits 140,000 volumes |
| A pure function of one volume and the nodes' slot counts | Concurrent plans correct the same imbalance twice |

The third was chosen. The counts include transfers under way, a gateway plans one move at a time, and ties are broken at
random. A move goes only from a node above its share to one below, so a join moves nothing between old nodes.

A transfer does not record whether it is a move or a repair. A gateway that takes one over asks whether it is still
useful, which also covers a cancelled drain.

The first version balanced every volume. In a new cluster it moved two empty, open volumes within seconds, because two
gateways had placed them from the same view. Empty volumes are now skipped, and an open one needs twice the imbalance.

Balance counts slots. Bytes would contradict placement, which has to count an empty volume as the space that it will
take. The cost shows when many volumes are partly filled: with data for 33 volumes spread over 73, nodes of one site
differed from their mean by 13.7% in bytes. With mostly full volumes the figure was 4.2%.

## Failures multiplied volumes

Those 73 volumes were not expected. Reopening keeps restarts from multiplying volumes, but a volume with a dead holder
cannot be reopened, and each gateway at once replaced its four open volumes by new ones. While sealed volumes with room
await repair, a gateway then created one, and another only after 16 chunks. The same 15 replacements, with volumes of half
the size, ended with 83 volumes for data that fills 80.

The long run still gained three volumes per burst, because 10 of 60 nodes touch every volume. A gateway without an open
volume created one even when idle, and again when a move of borrowed slots sealed that one. It now creates one only for a
chunk that is waiting, or after half a volume of data. A failed volume also kept its uncommitted records, up to 6 MB a
chunk, until it was reopened; the gateway now deallocates them.

What remains is a lower bound: a write needs 48 live holders, a volume has one set of holders, and manifests and tags name
the volume. So a burst that touches every volume with room costs one volume per gateway that writes before the first repair
ends. Later writes fill those volumes before any is created. Rejected by reasoning:

- Reopening a degraded volume with an empty file on a new holder discards a slot whose node may return, and its repair
  would seal the volume again.
- Repairing a nearly empty volume on demand makes the writer wait for the failure detector and a recode chain.

A volume costs 48 headers of 4 KiB and on average 48 half blocks: 295 kB, or 0.007 of the long run's ratio per 100 volumes.
Record headers and manifest copies bring that run's 8 MiB files to 1.526 (computed).

The short churn test first had the default profile's allowance of 3.3% over the code's ratio, 2.325x, and measured
2.363x. Slot files of 200 to 450 KiB lose 3% to 5% to headers and block rounding, which no repair can recover, so the short
form now allows 2.4x. The long form keeps 1.55x.

## Where rates are enforced

A bucket on each node would be exact, but a waiting hop looks like a stalled one to its successor, and a node cannot see
the traffic of a site pair. Gateways therefore reserve tokens before a span. Dividing a rate by all live gateways would
give a single repair 1/18 of it in a cluster with 18, so it is divided by those that have transfers in the volume table.

Waiting until all buckets of a chain are free at once would starve 32-helper chains, which serve the weakest volumes.
Reservations are served in order. They are counted in tokens, not time, so a changed rate applies to waiting spans.

## Removal and retirement

Marking a node removed at once would discard up to one slot of each volume and break P1 until repair ends. `remove` is
therefore a drain that ends in removal.

Deleting a dead node's entry would forget its quarantine and reset its revision, so that a late duplicate could apply
again. The entry moves to a table that gateways do not replicate. A tombstone per node would make the change log grow, so
one log row stands for all retirements and carries the current set of node IDs.

A paused node can be retired without restarting, and would never be probed again. A node that gets no probe therefore
asks whether it is retired, and registers again.

## Known gaps

- One short churn run failed with 115 refused writes. The `cluster` group kept its leader but took 5 to 10 s per
  membership change for about 40 s after each burst, at a load average of 126. CPU starvation is presumed;
  [node-scale.md](node-scale.md) shows how it has that effect.
- A repair that becomes due discards the progress of a move of the same volume.
- A drain waits for a degraded volume's repair.
- The gateways' shares of a rate are equal, whatever their demand.

## Seeds that knew only dead voters

The first long churn run stopped at 130 replacements: ten new nodes could not register for minutes,
in a healthy cluster. An idle node makes no request, so it never refreshed its list of voters, and
the three seeds had outlived the voters that they knew. The short test cannot reach that state,
because 9 of its 12 nodes vote. Each new `cluster` leader now announces itself once to every node,
which costs nothing while the leader stays.

With that fix both modes completed 1,000 replacements, and no round took long enough to suggest
another stall. Two of the expected results did not hold.

- **Disk use ended at 1.558 and 1.565.** A burst degrades every volume, so writes during it need new
  ones: about 310 at the end, where 84 would hold the data. Each costs 48 file headers and partial
  blocks, which is the likely excess. Rounds also slowed from 6 s to 14 s.
- **The gateways' memory doubled.** It grew equally in both modes, which rules out cached decode
  plans. Near the end, 251 of one gateway's 321 MiB were in 44 glibc arenas. A run with two arenas
  grew from 272 to 326 MB between 100 and 600 replacements, against 312 to 564 MB. Another allocator
  is the next thing to try. The nodes' growth was not examined.

With fewer volumes and mimalloc, the long test passed at 1.541x, but the gateways still went from 455 to 634 MB and from 540 to
739 MB, and kept nearly all of it when the load paused for 30 s. mimalloc can trim only the calling thread's heap, so each
runtime thread now does so before it parks. That and half the threads lowered the level and left the slope.

A run with constant data separated the causes: the gateways rose by 10% instead of 40%, and the nodes' sockets not at all
(docs/repair.md). Reading the gateway's collections found none without a bound.

Heap profiles then named the rest. They came from a build without mimalloc, under a preloaded jemalloc with
`MALLOC_CONF=prof:true,lg_prof_sample:15,lg_prof_interval:29`.

| Live heap of one gateway | Before the fix, over 650 replacements | After it, over 1,000 |
|---|---|---|
| Read plans, and the superseded matrices that their keys kept alive | Rose by 5 MiB | Pruned every 5 s |
| The certifier's search plans, one for each changed slot | Rose to 7 MiB, and stopped | The same |
| Everything but those search plans and the buffer pool | Rose from 5 to 10 MiB | 4 to 6 MiB throughout |

The cache's bound of 8,192 plans would have ended the rise only after thousands of replacements. Its keys are now weak.

mimalloc also releases only whole huge pages by default, even when the process has them disabled. An idle node kept 17.8 MiB
after 8 GB of transfers, and 5.5 MiB with a minimum of 64 KiB.

## Churn test

```sh
CLAST_CHURN_REPLACEMENT_COUNT=1000 cargo test --release --all-features --test cluster churn:: -- --nocapture
```

This replaces 10 of 60 nodes at a time, 100 times, under reads and writes of 8 MiB files. It then kills 10 holders and reads
every file. It takes 10 minutes on a 32-core VM with the data on tmpfs. CI runs a short form on the small profile.

| | `systematic` | `fresh` |
|---|---|---|
| Reads, all correct | 4,471 | 3,931 |
| Writes, none refused | 400 | 400 |
| Largest deviation of a node from its site's mean | 3.7% | 6.8% |
| Disk bytes per file byte | 1.542, in 206 volumes | 1.542, in 206 volumes |
| Descriptors of both gateways, after 100 and 1,000 replacements | 390, 383 | 390, 385 |
| Anonymous resident MB of both gateways | 410, 547 | 390, 590 |
| Descriptors of all nodes, without slot files | 3,848, 6,165 | 3,932, 5,836 |
| Anonymous resident MB of all nodes | 2,516, 3,884 | 2,636, 4,103 |

A burst degrades every volume, so a gateway that writes during it opens a new one. Volumes are never merged.

The data grows fivefold in that test, and each burst's repair work with it. `python3 benchmarks/churn.py` replaces as many
nodes with constant data. Sockets then stay level, as does a gateway's live heap. Resident memory
ends 5% to 13% higher directly after a burst, and shows no trend after a pause. These are the means of two runs:

| Replacements | 1-250 | 251-500 | 501-750 | 751-1,000 |
|---|---|---|---|---|
| Anonymous MiB of both gateways | 357, 378 | 377, 408 | 400, 383 | 378, 397 |
| Anonymous MiB of all nodes | 3,769, 3,851 | 4,094, 3,995 | 4,251, 3,825 | 4,242, 4,202 |
| ... 25 s after each 100th replacement | 3,196, 3,506 | 3,011, 2,813 | 3,329, 3,501 | 3,499, 2,823 |
| Sockets of all nodes | 4,996, 4,833 | 4,704, 4,785 | 4,772, 4,710 | 4,804, 4,749 |
