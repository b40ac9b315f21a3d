# The pause for a test's backup could last for seconds

**Found by** code review, after one backup had taken 12 s on a loaded machine. The tests of metadata backups pause nine nodes while they copy the Raft stores. `shutil.copytree` filled the holes of
the journals, so it wrote 64 MiB for each replica.

With a pause of 12 s forced, the three tests that write right after the backup got no 503 that their clients did not retry. But `test_nothing_is_freed_while_absent_nodes_may_have_newer_files` failed: the slot files had
moved on after the pause, which proves the restored metadata to be old, and the test needs a state without a proof.

**Fix.** `create_backup` keeps the holes, and afterwards waits until every node is up and every group has a leader. Five backups took 0.13 to 0.38 s at a load of 36 to 64 on 8 cores.
A stall of the whole machine during that time can still fail that test. The product and the tests' assertions are unchanged.
