# A holder's failure fails a short part whose trailer is late

Found by an independent tester (a model). One holder of a staging volume was killed, and the checksum trailer of a part arrived 8 s after its data. The part got
503 "the staging volume of the part was closed before the part was recorded". With the same delay and no failure it got 200.

The cause, as read from the code: the failure seals the volume, the staging collector fences it after `FENCE_DELAY`, and `commit_part` does not store the part
again after `StagingVolumeFenced`.

The bug is open. `test_short_part_survives_a_holder_failure_before_its_trailer` in `tests/test_known_issues_faults.py` shows it, and is expected to fail.
