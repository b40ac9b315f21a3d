# An untagged version of an interrupted run stayed served

Found by an independent tester (a model). A release before the tag `clast-version` uploaded `KEY#2` and was interrupted before the supersession. If the file changed before the next run,
`KEY#2` stayed served beside every later version, because only equal content identified it.

An untagged `KEY#N` now also counts as a version if it has a channel and time in common with version N − 1, and no local file has that name. Nothing records who uploaded a key,
so a file of that name that someone else stored for the same channel and time is superseded too, as it was by those releases. `clast waveform include` serves it again.

The same tester read that a successor named `KEY#18446744073709551615` overflows the search, and that `KEY#1` or `KEY#02` shares its number with another key. These are now ordinary names.

`test_untagged_version_of_an_interrupted_release_is_replaced` and the first case of `test_successor_whose_suffix_is_no_version_number_is_replaced` in `tests/waveform/test_versions.py` failed without the fix.
