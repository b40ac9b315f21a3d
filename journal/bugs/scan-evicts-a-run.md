# A scan evicted one run of the disk cache

`test_a_scan_evicts_nothing_and_repeated_reads_do` failed once on a loaded machine, with 8 misses. It did not fail in 46 further runs, so the cause is from code review.

A miss was admitted if the cache had room for the queued writes and its own, and only then reserved its share of the queue. Two concurrent misses could take the same last
space, and the second insertion evicted the oldest run. The reservation now comes first. No test forces that race.
