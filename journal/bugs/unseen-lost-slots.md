# `ClastDiskFailing` almost never fired

Found by an independent tester (a model). Three nodes lost 15 slot files, and with a scrape interval of 15 s no alert was raised.

`clast_node_lost_slots` counts a file only until repair has replaced it, which can take less than one interval. Nodes now also count every file that they have reported in `clast_node_slots_lost_total`, and the rule uses its increase.
It keeps the gauge for nodes of earlier releases. Operators must load the new `deploy/alerts.yml`.

`test_metrics_show_a_slot_file_that_was_lost_between_two_scrapes` was seen to fail on the unfixed program.
