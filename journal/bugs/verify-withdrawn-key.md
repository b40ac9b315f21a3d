# `verify` called a withdrawn key readable

Found by an independent tester (a model). An administrator gets the `stat` and the inspection of a withdrawn key, and `verify` of one file used only those.
It now also sends a HeadObject, as `verify` of a directory did. Likewise `put --dry-run` reported `absent` for a file that it could not have read; it now opens the file.

`test_verify_fails_for_a_withdrawn_key` and `test_dry_run_fails_for_a_file_that_cannot_be_opened` in `tests/test_local_files.py` failed without the fix.
