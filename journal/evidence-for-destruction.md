# The evidence behind each destructive call of maintenance

A model read every call in `clast-maintenance`, outside `release/`, that deletes or deallocates data, gives up a node, or marks a slot. None truncates a file.

| Call | Place | Evidence | After a failed call |
|---|---|---|---|
| `DeleteSlot` | `repair/collector.rs` | A linearizable read shows that the generation was issued and is no slot, transfer or retained file. Either the volume has no undecodable range within the file, or the node's answers show no valid record that adds to the rank there. For a staging volume that the table lacks, no shard refers to it | The file stays, and is examined again |
| `Deallocate` | `repair/omission.rs` | The table lists the range as omitted, and an audit of the synced file was answered to its end without a valid record there | Nothing is deallocated |
| `CommitRepair`, which supersedes files | `repair/coordinator.rs` | Every record of the new file passed an audit. The old file is retained for omitted ranges | No commit |
| `AbortRepair`, and a `BeginRepair` that replaces transfers | `repair/coordinator.rs` | None is needed: the staged files go through the collector's audit | |
| `RetireNode` of a removal | `membership/retirement.rs` | An operator named the node, and it [has no needed file](bugs/removal-with-needed-files.md) | The node stays |
| `RetireNode` of a node that is down | `membership/retirement.rs` | Time. It destroys nothing, and the node can return | |
| `MarkRangeDamaged` | `integrity/inspection.rs` | The node reported the range as damaged, denied having the file, or gave an invalid proof or layout | [Only confirmed ranges are marked](bugs/failed-audit-calls.md) |
| `MarkRangeDamaged` | `health/damage.rs` | A reader received an invalid record, or the holder answered that it cannot read or lacks the record | No report |
| `MarkSlotsLost` | `health/damage.rs` | The holder reports its own current file as lost | No report |
| Quarantine | `integrity/findings.rs` | An invalid proof, or more false reads or bad edges than the tolerance | No finding |
| `SetUnreferencedMarks` | `repair/undecodable.rs` | Every shard answered that nothing refers to the range. The mark is reversible | No mark |

Marks of damage and loss destroy nothing. A repair audits them again wherever the other slots do not suffice, and their files reach the collector only after a commit.

Three calls rested on too little, and were fixed: both audits counted a failed call as damage, and a removal ignored retained files. The collector also judged all
files of a node by one view, although an audit can take hours. It now takes a view for each file, and repeats an audit during which the undecodable ranges changed.

A node also reported an [unreadable sector](bugs/unreadable-superseded-file.md) as damage, on which both audits gave up records.
