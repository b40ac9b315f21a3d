# `get --salvage` listed intact ranges as gaps

Found by an independent tester (a model), who cut the gateway off from the nodes during a salvage. Every 503 counted as a gap, so the file was saved with zeros
in intact ranges.

A block is now a gap only if it fails twice, and a listing, which needs a quorum of every catalog shard, succeeds after each failure. Otherwise the file fails and is not saved.
That costs two listings per gap. A gateway that reaches the quorums but too few holders still yields gaps, like holders that are down, because its 503 does not
distinguish an unreachable holder from a damaged record.

`test_salvage_lists_no_gap_while_the_gateway_is_cut_off` in `tests/test_local_files.py` imitates such a gateway with a proxy, and failed without the fix.
