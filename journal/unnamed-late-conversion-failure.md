# A conversion failure late in an answer names nothing

Found by an independent tester (a model). One station with a code of six characters made each query of its network above about 2 MiB end as a truncated 200.
`clast waveform get` reported a broken connection, and no retry succeeded.

The cause, as read from the code: the merger finds `CodeTooLong` only when it reaches the record, although `plan_reads` has the codes before the first byte.

The bug is open. `test_late_conversion_failure_names_its_station` in `tests/test_known_issues_clients.py` shows it, and is expected to fail.
