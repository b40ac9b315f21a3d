# `put --supersede` of a downloaded tree served the first version again

Found by an independent tester (a model). `get` saves the first version as `day` and the latest as `day#2`. The next `put --supersede` of that tree took `day` for a changed file, and stored it as `day#3`.

A file that equals the first version is now unchanged if the latest version has a local file beside it, and [refused](restored-first-content-was-skipped.md) if only an earlier one has. The first fix required the latest one, and skipped the supersessions. Another tester (a model) read that
a tree older than the archive's latest version still reverted it, and that an interrupted run was not completed. The two further tests of a downloaded tree in `tests/waveform/test_versions.py` failed for that.

The same tester found that `get` replaced a destination link whose target did not exist yet, because only an existing path can be canonicalized. It now follows the links itself.

`test_downloaded_tree_reverts_no_version` in `tests/waveform/test_versions.py` and `test_get_creates_the_missing_target_of_a_named_link` in `tests/test_local_files.py` failed without the fixes.
