# A permission error lost every slot, and a returned disk's files were deleted

An independent tester (a model) found both. A `chmod 0` of 8 s on the data directories failed every disk. After `cluster replace-disk` the untouched files stayed
unreadable until the nodes restarted, and the collector deleted one that held the last fragments of a range.

There were three causes. `classify_error` took every error but a lack of space, descriptors or memory for a failure of the device. `add_returned_file` marked a file as
lost, unread, because its disk had been. And a lost file answered no audit, so the collector's salvage skipped it. Code review added that a sync that lacked space lost
its slot, and that a restart check lost a complete file if it could not extend it by a released tail.

`clast_common::io_error` now classifies errors for the slot store and the Raft store. A denied access makes a disk or a file down until a probe succeeds. A returned file gets
the restart check. A lost file refuses writes but serves reads, and one that fails the restart check still serves audits and repairs, which verify each record. Salvage examines
both kinds. A failed disk deletes nothing.

The cost: the slots of a disk that denies access for good are repaired after `repair_delay`, not at once. While a volume has an undecodable range, a superseded file that cannot be read is kept.

`tests/test_disk_errors.py` and `lost_files` in the node's tests show it. The tests of a denied write, of a sync that lacks space and of returning disks were seen to fail on the unfixed program.

The tester's script for the deleted file fails its disk with `chmod`, which no longer does that. The test of returning disks uses `EIO`.
