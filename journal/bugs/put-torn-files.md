# `put` archived torn and partial files

Found by an independent tester (a model), in two ways.

A write through a shared mapping need not change the modification time, which was all that `put` checked besides the size. It now reads every part again after it has
read them all, and compares hashes before it creates the object. That doubles the local reads. A change that is reverted between the two reads goes unnoticed.

SIGHUP ended `get` without its destructors, so its temporary file stayed in the tree, where `put` found it. Commands now treat SIGHUP like SIGTERM unless it is
ignored, as under `nohup`. Since SIGKILL leaves such a file too, `put` of a directory reports a file with that name as failed.

`test_put_detects_a_change_that_keeps_the_modification_time`, `test_hangup_leaves_no_partial_download` and `test_put_refuses_the_file_of_a_killed_download`
in `tests/test_local_files.py` failed without the fix.
