# A query served a hidden file, or neither version, during a correction

Found by an independent tester (a model). An excluded file was served while it was superseded, and so was a superseded one during `withdraw --undo`. A query that
overlapped an upload, a supersession and the old file's exclusion served neither version.

A shard marks recently superseded files, and a query serves one that only its second search finds marked, because that was served in between. But the mark depended on the last
action, so it could appear on, or vanish from, a file that was hidden all along.

The mark now depends on the correction that hid the file, and stays until the file is served again or 30 minutes pass. The fix takes effect as the shards' nodes are upgraded.

`only_hiding_or_showing_an_object_changes_the_mark_of_a_recent_supersession` in `crates/clast-metadata/src/catalog/corrections.rs` checks every sequence of five corrections.
