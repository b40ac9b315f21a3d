# A holder's failure failed a short part whose trailer was late

Found by an independent tester (a model). One holder of a staging volume was killed, and the checksum trailer of a part arrived 8 s after its data. The part got
503 "the staging volume of the part was closed before the part was recorded".

The failure sealed the volume, and the staging collector fenced it 3 s later. The catalog then refused the part, and nothing stored it again.

A refused part is now written to an archive volume, which is never fenced, and submitted again. At first its bytes came from the retained stripes of its request, which any other upload evicts, so
a second tester (a model) still got the 503 with one concurrent PUT of 160 MiB.

A staged stripe is now kept until its request ends. It cannot simply stay in memory: a late trailer would block other uploads, and the part's own time index needs memory from the same budget.
So it moves to the spool if a request waits for memory 500 ms after its commit, or later. That also covers a slow index or a leader election between the commit and the catalog's answer.

The cost is that wait, and a write to the spool. Only if the spool is full or hung too does the part depend on its staging volume, and get a 503 once that is deleted.

`test_short_part_survives_a_holder_failure_before_its_trailer` and `test_short_part_survives_a_holder_failure_beside_a_large_upload` show it. I saw the second fail without this fix, and the first was an expected failure before the earlier one.
