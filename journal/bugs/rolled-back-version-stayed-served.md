# `put --supersede` left an included version of an earlier release served

An independent tester (a model) found this regression of [the fix for undone supersessions](successor-of-undone-supersession.md). An earlier release had stored three versions without tags. The user returned to the second,
downloaded the tree, and edited the file. The command exited with 0, and queries served the second version beside the new one.

Every untagged `KEY#N` that had been included counted as a possibly unrelated file, and its downloaded copy suppressed the refusal for an overlap.

A key that supersedes a later version now counts as a version, because the user has returned to it. For any other such key, a local copy no longer suppresses the refusal.
The cost is that an unrelated, overlapping file that was once linked as a version must move to another key.

Both cases of `test_downloaded_untagged_version_does_not_stay_served` in `tests/waveform/test_versions.py` failed without the fix.
