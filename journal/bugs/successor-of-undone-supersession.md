# `put --supersede` hid the successor of an undone supersession

Found by an independent tester (a model). A user superseded a file by one of another station, and undid that with `waveform include`. The next `put --supersede` of the changed file hid the other one, and exited with 0.
It did the same to an unrelated `KEY#2` that an earlier release had hidden, and that the user had included again.

The command took every key that had ever superseded a version for a version. Now only the last successor counts, unless an inclusion followed. A former `KEY#N` is still searched, because later versions can be behind it.
If it has no tag, and the user has undone its link, it is never superseded: it stays served, or the command [refuses](untagged-version.md) if it overlaps.
Only the overlapping successor of such a key, which is what the earlier release stored after it, still counts as a version.

The cost is that a former successor of another name stays served until the user replaces it.

`test_successor_of_an_undone_supersession_stays_served` and `test_untagged_file_that_an_earlier_release_hid_stays_included` in `tests/waveform/test_versions.py` failed without the fix.
