# Valid supersessions were refused

An independent tester (a model) found two regressions of the [check of successors](unsuitable-successors.md).

Concurrent supersessions by one file competed for its revision, and 25 of 300 got a 503. A command needs only that the successor gets a new version after the old key was read, and
is not corrected meanwhile. It now accepts the version that another command has reserved, and does not wait for the publication of still later ones.

Repeating `supersede A B` after `supersede B C` got 400, so a script of corrections could not be replayed. A repetition now succeeds if the chain of successors ends with a served file.

`test_concurrent_supersessions_by_one_file_need_no_retry` and `test_supersession_can_be_repeated_while_its_chain_ends_with_a_served_file` in `tests/waveform/test_supersession.py` failed without the fixes.
