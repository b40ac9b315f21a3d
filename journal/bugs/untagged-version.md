# An untagged version of an interrupted run stays served

Found by an independent tester (a model). A release before the tag `clast-version` uploaded `KEY#2` and was interrupted before the supersession. If the file changed before the next run,
`KEY#2` stayed served beside every later version, because only equal content identified it.

A fix counted an untagged `KEY#N` as a version if it had a channel and time in common with version N − 1. Another tester (a model) showed that this hid unrelated files: of three consecutive
files `shot`, `shot#2` and `shot#3` that shared their boundary samples, `put --supersede` of the unchanged `shot` hid the other two. That is worse, so the fix was undone.

Those releases recorded nothing about such a key, so it is identical to an unrelated file with the same name and content. Before the command stores a new version, it therefore
fails if a served, untagged `KEY#N` follows a version and overlaps it or the local file by more than a boundary sample. The message names the `clast waveform supersede` that links a version, and the
local copy `FILE#N` that declares an unrelated file. An unchanged file is never refused. The cost is that one decision, and a read of the local file if such a key exists.

The same tester read that a successor named `KEY#18446744073709551615` overflows the search, and that `KEY#1` or `KEY#02` shares its number with another key. These are now ordinary names.

The tests are in `tests/waveform/test_versions.py`. `test_untagged_version_of_an_interrupted_release_is_replaced`, `test_untagged_file_that_overlaps_by_one_sample_stays_served` and the first case of
`test_successor_whose_suffix_is_no_version_number_is_replaced` failed without their fixes.
