# A conversion failure late in an answer named nothing

Found by an independent tester (a model). One station with a code of six characters made each query of its network above about 2 MiB end as a truncated 200.
`clast waveform get` reported a broken connection, and no retry succeeded.

The merger found the code only when it reached the record. A query now first reads the beginning of each channel whose codes do not fit, so the error precedes the status. The plan alone
cannot decide that, because a selected block may have no record in the window. Other queries cost nothing more.

The index does not have a record's encoding or the state of its payload. If one of those fails the conversion after the first MiB, the status has been sent, and reading every answer twice would be the only way to know earlier.
The gateway therefore sends the message as the last line, after `#STREAMERROR#`, and then aborts the stream as before. `clast waveform get` prints it. A client that discards a truncated body, as ObsPy does, shows only the truncation.

`test_late_conversion_failure_names_its_station` in `tests/waveform/test_dataselect.py` and `tests/waveform/test_late_failures.py` failed without their fixes.
