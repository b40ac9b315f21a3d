# A second process took over a running node during an election

An independent tester (a model) killed the leader of `cluster` and at once started a second process with a running node's certificate and an empty directory. It registered after the election, and the running node's slots were lost.

A node looked for another process of its name only before it started its Raft host, and gave up without a leader, because the election may need its vote. It now repeats an inconclusive search before it registers, and waits for a leader
for that. A process that answers with a refusal, because its metadata disk has failed, also counts as running in the first search. The second search cannot tell such a refusal from the node's own, and ignores it.

`test_second_node_process_that_starts_without_a_leader_fails_once_there_is_one` in `tests/test_daemons.py` shows it. It was seen to fail on the unfixed program.
