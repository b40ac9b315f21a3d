# Voters on hung metadata disks counted

An independent tester (a model) hung the metadata disks of four voters of an idle shard. Status stayed `safe`, `ok-to-stop` approved a fifth voter, and its stop ended the quorum.

A hang was noticed only by the age of a running write, and an idle replica writes nothing. Status and the stop check now ask each active voter's node, once for all its groups, to sync one byte to `raft/probe`.
A voter whose write fails or takes 3 s does not count, and is named with the cause. A full disk passes, because it is reported by its free space. A node of an earlier release cannot be asked, and counts as before.

The cost is one call and one sync per voting node for each status report, and 3 s for the first report after a disk hangs.

`test_a_voter_of_an_idle_shard_does_not_count_while_its_disk_hangs` in `tests/test_disk_errors.py` shows it. It was seen to fail on the unfixed program.
