# A download starved a completion, which blocked all other reads

An independent tester (a model) set `read_memory` to 256 MiB. The rewrite of a 60 MiB upload must then run alone, and waited for as long as one download lasted, because
read-ahead took memory without looking at the queue. Even reads of one byte waited behind the rewrite, and got `SlowDown`.

Read-ahead now gets no memory while any request waits. Two related defects are fixed with it: keys that held equally much were served in the order of a hash table
instead of arrival, and a waiter that gave up did not admit the smaller ones behind it until some memory was freed. The cost is less read-ahead under memory pressure.

The tests are `oversized_waiter_is_overtaken_by_neither_read_ahead_nor_later_waiters` and `cancelled_waiter_admits_those_of_its_caller_that_it_held_back`. I saw both fail without the fix.
