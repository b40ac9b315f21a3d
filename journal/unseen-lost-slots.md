# `ClastDiskFailing` almost never fires

Found by an independent tester (a model). Three nodes lost 15 slot files, and with a scrape interval of 15 s no alert was raised.

The cause, as read from the code: `clast_node_lost_slots` is the node's list of losses that are not committed yet. They are committed at once, so a scrape
sees 0. The rule needs a counter.

The bug is open. `test_metrics_show_a_slot_file_that_was_lost_between_two_scrapes` in `tests/test_known_issues_faults.py` shows it, and is expected to fail.
