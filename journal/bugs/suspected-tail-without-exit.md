# No command ended the refusals after a crash with destroyed holders

Found by an independent tester (a model), as a regression of [the 503 for an undecodable tail](undecodable-tail-after-restore.md). Every process was killed during a PUT, and 6 of the
volume's 9 holders never returned. New keys and listings got 503 with the advice to remove those nodes. `cluster remove` waited for the repair of the volume, and the repair waited for
the end of the suspicion.

`clast volume finalize ID --accept-data-loss` now accepts a suspected volume, and the 503 names it. It ends the volume's write epoch at the committed length, with the two commands that
begin and end a reconciliation, so it needs no new format. A lost history can have written only in the current write epoch or a later one, so gateways suspect no tail of an earlier one.
The decision therefore reaches every gateway and survives restarts. Test: `test_finalization_ends_the_refusals_on_every_gateway`.

The same tester saw the 503 within the tolerance, in 1 of 4 runs: a running holder counted as absent because it lacked another disk. The suspicion now counts each listed file, unless its own disk is
down. Test: `test_holder_that_lacks_another_disk_does_not_count_as_absent`.

Status also said that the repair of a suspected volume was under way. It now lists the volume as stuck, with the reason.

Both tests were seen to fail with the unfixed program, the first at its check of that report.

Still open, with the expected failure `test_crash_without_a_restore_needs_no_operator`: beyond the tolerance, such a crash needs the command, and the volume is not repaired until then.
The running nodes have the same files and uptimes as after a restore. A running holder without the tail does not rule one out, because a backup may include its slot files. A repair would
supersede the absent files, and its new files would refute the tail.
