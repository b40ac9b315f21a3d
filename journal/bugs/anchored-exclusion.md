# `--exclude ./tmp` omitted every `tmp`

Found by an independent tester (a model): `put` and `verify` exited with 0 although `station/tmp` was not archived. The parser dropped `./`, and the rest then
matched names at any depth. Such a pattern now matches only relative paths.

`test_exclusion_with_a_leading_dot_matches_only_at_the_top` in `tests/test_local_files.py` failed without the fix.

Once [the patterns applied to a source file](exclusion-of-named-file.md), another tester (a model) found that `put station/tmp URL --exclude ./tmp` stored nothing, because the name counted as the relative path.
An anchored pattern must now match the source's path as it was given. `test_anchored_exclusion_matches_the_given_path_of_a_source_file` failed without the fix.

Another tester (a model) found that `put 2025/XX/file URL --exclude '2025/XX/*'` stored the file, because only an anchored pattern was compared with its path. Now every pattern with a directory is.
Others still match only the name, so that `*old*` omits no file for the name of a parent directory. `test_exclusion_with_a_directory_matches_the_given_path_of_a_source_file` failed without that.
