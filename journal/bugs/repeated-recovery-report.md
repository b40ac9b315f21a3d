# A repeated recovery omitted the suspended access

An independent tester (a model) interrupted `cluster recover --apply` after `cluster` had opened and before a shard had. The next run restored only the shard, so no run printed
the buckets that had been public, their dates, or the steps that resume access.

The recovery now waits for the voters of all groups, opens the shards, and opens `cluster` last. A run that finds anything unfinished therefore finds `cluster` unfinished, and
repeats its report. `cluster` stays closed until the slowest shard has its voters. A kill between the last command and the printing still loses the report, so the command
also prints the suspended access as a step, before it opens any group. `test_cluster_group_that_lacks_only_a_withdrawal_is_recovered` checks that line.

The tester's script passes with the fix. The project has no test of the order, because none can stop the command between two openings.
