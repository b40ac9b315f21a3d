# `put --supersede` skipped a file that was restored to its first content

An independent tester (a model) found this regression of [the fix for downloaded trees](restored-tree-reverts-versions.md). In such a tree, a file was edited, stored, and restored. The command exited with 0, and the edit stayed served.

Any local `FILE#N` made the first content count as unchanged. But a restored file is identical to that of a tree which is older than the latest version, so the command now fails and names both remedies.
The copy of an unrelated key, whose supersession was undone, no longer hides a change. The cost is that an outdated tree fails until the latest version is downloaded.

`test_restored_first_content_in_a_downloaded_tree_is_not_skipped` and `test_first_content_is_restored_beside_the_successor_of_an_undone_supersession` in `tests/waveform/test_versions.py` failed without the fix.
