# `put FILE --exclude PATTERN` stored a file that matches

Found by an independent tester (a model). A shell loop or `find -exec` names each file as the source, and a file that matched the pattern was then stored
permanently, because the source itself was exempt. The patterns now apply to the name of a source that is a file.

Another tester noted that `put` of a directory took `.clast-config` for the temporary file of a download. A suffix of only lowercase letters now counts as a word, and `get` never generates one.

A third tester (a model) noted that earlier releases did, in 0.5% of their downloads. They wrote each part of 16 MiB with one call, so a file of theirs that lacks bytes exceeds one part or ends with a whole page. Such a size
now makes a lowercase suffix count too. An empty or complete file of that name is still stored.

`test_put_excludes_a_source_file_that_matches` and `test_put_refuses_the_file_of_a_killed_download` in `tests/test_local_files.py` failed without the fixes.
