# The evidence for each deletion on a node

A code review read every call in `clast-node` and `clast-raft` that deletes, truncates or deallocates, or that declares a slot, a disk or a replica lost. "Fixed" marks those that rested on an error or an absence.

## Slot store

| Action | Evidence |
|---|---|
| `DeleteSlot` unlinks a file | A gateway of the current history has read that the generation is superseded, and has audited it if its volume has an undecodable range. Fixed: the audit skipped lost files, and a failed disk, which answers no audit, unlinked the file |
| `OpenSlot` truncates to the committed length | A write epoch that is not older than the header's, from the current history |
| `Deallocate` and the daily pass punch holes | Released ranges in the volume table, fenced by the history and the write epoch |
| The restart check sets a file's length | The committed length, which exceeds the file's |
| A load deletes `*.tmp` | The directory is locked, and a file gets its name before any record |
| A file is lost: short, outdated, bad header, truncated or replaced | The bytes or the metadata were read. Audits and repairs still read it |
| A file is lost: `ENOENT`, `EIO` and the like | An error of the file itself, on a disk that is still mounted. It is still read. Fixed: `EACCES`, a sync without space, overload during the restart check, an unmount during a load, and the earlier loss of its disk counted too |
| A file is lost: no directory has it | Every configured disk is open or has failed. Fixed: a file whose deletion was under way when its disk went missing counted as lost |
| A disk fails | A synced write failed with an error of the device, or the directory is gone from its file system. Fixed: `EACCES` counted, and so did `ENOENT` from an unmount that only a test write had met |

A directory that is left out of `data_directories` counts as given up by the operator. Its slots are repaired, and nothing in it is deleted.

## Raft store

| Action | Evidence |
|---|---|
| The log is truncated or purged | Raft's rules: a leader's conflicting entry, or applied entries |
| A state keyspace is deleted | Another is durably recorded as the state, or its transfer never finished |
| A journal is truncated | Its invalid tail lies above the watermark. Fixed: a watermark that could not be opened counted as absent |
| A replica is deleted | A confirmed leader has committed a membership without it and has every entry of its log; or it is empty; or a recovery has superseded it and its successor has a majority |
| A directory without `identity` is deleted | It has the marker of a deletion, or no log entry. Fixed: the absence of that one file sufficed |
| A directory whose creation failed is deleted | This call created it under a new name, and it has acknowledged nothing |
| A replica is moved to `damaged/` | A bad checksum, an undecodable value, a missing file, an error of the device, or a majority with another state. Fixed: any error that had lost its number counted, and so did files that a mount had hidden. Of two replicas of a group, the second in the listing was moved, whatever its log |
| A damaged copy is deleted | Every voter runs an intact, compared replica; or it is neither the first nor the latest copy |
| `owner` or `tombstones` is discarded | It fails its checksum, or the device cannot read it |
| A returning disk's `history` is replaced | It was read and belongs to this cluster, or is damaged. Fixed: any failed read counted |
| The ballast is deleted | A write lacked space. It holds no data |
| The source of a move is deleted | The target has the move's marker. Fixed: a half-deleted source could be restored |
| A partial copy is deleted | Its source exists |

At a start, a `history` file that cannot be read for any cause is still replaced. The node then joins only a cluster that knows its name.

`a_replica_that_has_lost_its_identity_file_is_kept_as_damaged` shows the fix that has no other journal entry.
