# A lost history raised no alert

An independent tester (a model) restored old metadata. Writes and repairs stopped, but no alert was pending, and `ok-to-stop
--require-writes` passed. No metric had that state, and the check did not read it.

`clast_cluster_lost_history` and `ClastHistoryLost` now report it, and `ok-to-stop` refuses, since its margins would come from an old volume
table. `tests/test_lost_history.py` tests both.
