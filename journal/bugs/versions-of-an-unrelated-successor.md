# `put --supersede` hid the current version of an unrelated file

An independent tester (a model) superseded `day` with the unrelated `day#2` by mistake, and undid that. After `day#2` had got a version of its own, the next change of `day` superseded that version, and exited with 0.

The search for versions follows former successors, and the command spared the disputed `day#2`, but not the keys behind it. It now replaces only keys to which an undisputed `KEY` or `KEY#N` leads.
Another tester showed that a real version behind such a key then stayed served beside the new one. So the command fails if one of those keys overlaps the file.

Tests: `test_versions_of_an_unrelated_former_successor_stay_served` and `test_overlapping_successor_of_a_former_successor_does_not_stay_served`, each seen to fail without its fix.

The tester also showed that an outdated directory without any `FILE#N` replaces a newer version. Nothing distinguishes that from a return to the earlier content, so it is unchanged, and corrections.md now says so.
