# `put FILE --exclude PATTERN` stores a file that matches

Found by an independent tester (a model). A shell loop or `find -exec` names each file as the source, and a file that matched the pattern was then stored
permanently.

The cause, as read from the code: `is_excluded` deliberately exempts the source itself.

The bug is open. `test_put_excludes_a_source_file_that_matches` in `tests/test_known_issues_clients.py` shows it, and is expected to fail.
