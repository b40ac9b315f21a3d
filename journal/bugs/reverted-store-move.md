# A reverted move restored a half-deleted store

An independent tester (a model) killed a node while it deleted the source of a moved Raft store, and reverted `metadata_directory`. The target was recorded only after the move, so the node did not look there,
took the move for unfinished, and restored what was left of the source.

The record now names the target and the source before the move begins. That write can fail on a full disk, so a source is also renamed to `*.obsolete` before its deletion, and such a directory is only ever deleted.

`a_move_is_found_after_a_crash_whatever_the_setting_is_then` shows it.
