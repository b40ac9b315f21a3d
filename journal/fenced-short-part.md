# A holder's failure failed a short part whose trailer was late

Found by an independent tester (a model). One holder of a staging volume was killed, and the checksum trailer of a part arrived 8 s after its data. The part got
503 "the staging volume of the part was closed before the part was recorded".

The failure sealed the volume, and the staging collector fenced it 3 s later. The catalog then refused the part, and nothing stored it again.

A refused part is now written to an archive volume, which is never fenced, and submitted again. Its bytes come from the memory in which a request retains its stripes, or else from the
staging volume. If other uploads have needed that memory and the volume is deleted too, the part still gets a 503, which a tester (a model) got with one concurrent PUT of 160 MiB. Pinning the memory was rejected: the part's time index needs memory from the
same budget, so parts could wait for each other.

`test_short_part_survives_a_holder_failure_before_its_trailer` in `tests/test_write_races.py` shows it. It was an expected failure before the fix.

The case with a concurrent upload is open. `evict_stripes` drops the oldest retained stripe as soon as a request waits for `write_memory`. Evicting the stripes of staging volumes last would probably cover most cases, and has not been tried.
`test_short_part_survives_a_holder_failure_beside_a_large_upload` in `tests/test_known_issues_writes.py` shows it, and is expected to fail.
