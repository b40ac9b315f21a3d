# One damaged or replaced slot hid a restored backup

An independent tester (a model) found two cases in which the check of a volume's tail missed the manifest copy of an acknowledged key. `cluster recover` found nothing to recover, and the key was then lost.

**A flipped byte in the first slot.** The check took the list of records from the first file that proved any, and skipped that file's damaged ranges. It now audits further files until every offset has a record,
or more files than the tolerance lack one. It fails if a silent holder leaves that open. Cost: a tail with a hole takes up to 11 audits instead of one.

**A slot that the lost history had repaired.** The check read only the files that the old table names, so a tail that the running nodes could decode looked undecodable, and `volume finalize` truncated it.
Files that can have replaced a slot now count too, one for each node, with whatever row their tags prove. Gateways, `cluster recover` and `volume finalize` share that check.

Another tester showed that the check still ignored the new row of such a file when it judged whether a failed read mattered. With one slow holder, `volume finalize` truncated a decodable key.
It now counts every valid row, and takes that of an unread replacement as unknown. Only the rank rule has a test, `unknown_row_may_add_one_to_the_rank`; no test in the suites shows the whole case. The tester's script passes.
Cost: in that state, a lasting read error fails `volume finalize` and `cluster recover` until its node is stopped or another holder returns, and the error does not name the node.

Both tests in `tests/test_restored_tails.py` were seen to fail with the unfixed program. The second moves slot files to other nodes in place of a repair.
