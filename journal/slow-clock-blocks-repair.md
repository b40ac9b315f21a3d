# A gateway with a slow clock blocks its share of the repairs

Found by an independent tester (a model). With one of two gateways an hour slow, the volumes of a dead node that were assigned to it were never repaired. Status
said that "the 3 usable slots" of a volume do not span a row, although 8 of 9 were intact, and mentioned no clock.

The cause, as read from the code: the nodes refuse that gateway's tickets as expired, each refusal excludes one helper as a suspect, and `is_assigned` keeps the
gateway's share.

The bug is open. `test_gateway_with_a_slow_clock_blocks_no_repair` in `tests/test_known_issues_clocks.py` shows it, and is expected to fail.
