# A window after a leap second lost up to 1 s of samples

Found by an independent tester (a model). Like libmseed, the index subtracts a leap second from the end of the record that contains it. If the recorder ignored the leap second, the
record's last second of samples lies after that end, and a window that started there missed them.

A query now adds that second back to catalog rows, spans, blocks and records, so stored indices need no change. A window within 180 days after a leap second searches
the catalog from one second earlier.

The cost falls on recorders that did count the leap second. Their record, which is never trimmed, is also returned for a window that starts up to 1 s after it, and a span that ends in
the same block counts as 1 s longer for `minimumlength` and `longestonly`. Availability still lists libmseed's times.

`test_windows_around_an_ignored_leap_second_lack_no_sample` in `tests/waveform/test_boundaries.py` failed without the fix.
