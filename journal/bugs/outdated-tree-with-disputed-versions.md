# `put --supersede` of an outdated tree stored the first version again

An independent tester (a model) undid a supersession of a version without the tag, downloaded the tree, and stored a later version from another directory. `put --supersede` of the unchanged tree then served the first content again, and exited with 0.

The refusal of such a tree ignored every `FILE#N` whose link had been undone, because it may be an unrelated file. It now ignores only those that are still served.

`test_outdated_tree_with_an_undone_untagged_version_reverts_nothing` failed without the fix.
