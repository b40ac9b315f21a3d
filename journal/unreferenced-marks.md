# Marks instead of automatic releases

## Problem

A recovery destroyed a whole volume of acknowledged files, and the verdict was "safe" afterwards. Most holders of the volume were
absent, and its lost history had released one aborted upload. Two causes combined:

1. "Unreconciled" was encoded as a reserved write epoch. The recovery's last step committed the entry a second time in order to
   repeat the release, and every such commit issues the next write epoch. The volume became an ordinary one.
2. A gateway found the volume undecodable, found no key that referred to it, and released it. The keys were missing only because
   their manifest copies were in that volume.

[undecodable-ranges.md](undecodable-ranges.md) had rejected a mark, because the volume stays sealed and its retained files stay on
disk. That weighed space against data. The release then needed three guards, and the manual still admitted two losses.

## Options

| Option | Result |
|---|---|
| Fix only the second commit | Removes this loss, but neither of the admitted ones |
| Release a range automatically if it is a hole in every slot | A damaged record is absent too, and an unreachable superseded file may still have it |
| Remove the damage of a marked range from the slots | The volume could be reopened, but a repair would trust those slots and delete files that have the last fragments |
| Mark the range, keep its damage, and release it only at an operator's command | Chosen |

## Decisions

- `unreconciled` is a field, and only `ReconcileVolume` clears it. The reserved write epoch stays, because slot file headers record
  it and older entries have nothing else.
- The state machine of format 2 cannot change. A retried restore is applied twice there and also passes the reserved write epoch,
  so the recovery checks each result and commits again. It stores no marks; a gateway adds them after the activation.
- A write treats a chunk in a marked range as degraded. The release therefore only has to prove that the mark existed from before
  its search until its commit, and clearing a mark raises the volume's epoch. That replaces the comparison of node revisions.
- A mark never ends the wait of an unreconciled volume. A release did, so an inference could stop keys from returning. The price is
  that a volume with a missed release, whose absent holders return empty, now needs `clast volume finalize`.
- Marks are cleared by a repeated search, and not by each code path that inserts a manifest. A missed path would otherwise leave
  a wrong mark for good.
- A recovery keeps an undecodable staging volume. The usual collector deletes it once the catalog shows that its uploads are closed.

## Cost

The code became longer, against our expectation. The analysis that found the missed releases is still needed, or every aborted
upload of a lost history would be reported as unreadable data. Only the guards went, and the marks, their verification and the
command are new. After a recovery with no survivor, every volume that ever had a release stays sealed until the operator's command.

## Writes in flight

The release first waited 5 s for writes that had checked their chunks before the mark. A gateway that stalled for longer could publish
a key with freed chunks. The same stall before a revision would have superseded the readable chunks of an acknowledged file.

| Option | Result |
|---|---|
| Check the writer's session | Shards do not know sessions, and a session outlives its lease |
| Check the chunks again after the reservation | The key is already taken |
| `FenceChunks`, which exists | It needs each address, and those in an undecodable range are unknown |
| Fence ranges in every shard, and then search | Chosen. It needs a format version, and one row in each shard for each affected write epoch |
