# A recovery reinstated a file with bit rot

Found by the simulation (seed 2653 of commit 382bacc, and seed 4174 of b56c975). A scrub found bit rot, and a repair wrote a new file on the same node. That node
stopped before the old file was deleted, and `cluster` was then recovered from a survivor that knew neither the finding nor the repair. The entry named the old file again.
When the node returned, the collector deleted the good file as superseded, and the slot counted as intact until the next scrub.

The replacement is the only trace of the finding. So the collector now audits a slot's current file before it deletes a newer one from before the recovery. Damage is
committed and repaired, and the newer file stays until then. That costs one read of each such slot. Until the audit, the damage is undetected bit rot, which I2 excepts.

Marking the older file as lost without an audit was rejected: a newer file can also be an abandoned transfer, and the slot would lose an intact file.

Test: `test_reinstated_file_with_bit_rot_is_repaired_again`, seen to fail on b56c975.
