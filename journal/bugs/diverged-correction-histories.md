# A returning correction was discarded if its key had been corrected since

Found by code review. A recovery with `--accept-data-loss` can lack the supersession of a key. Any correction of that key then has a higher revision, so the supersession was discarded when
its volume returned, and queries served both files for good.

From format 17, a shard that restores a copy merges the two histories by time if the later revision lacks any correction of the earlier one. The result gets a new revision and copy, and does not depend on the order of the copies.

`returning_correction_is_merged_with_those_made_in_its_absence` in `crates/clast-metadata/tests/machines/publication/restored_keys.rs` tests both orders.

The review also noted that a withdrawal that got a 503 has no manifest copy. That is no bug: it is then pending in its shard, `sweep_pending_keys` stores the copy once writes are available, and
only an acknowledged withdrawal is promised to survive the loss of both groups.
