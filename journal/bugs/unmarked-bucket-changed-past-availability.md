# A cited availability answer changed when its bucket lost the mark

Found by an independent tester (a model). For a window between two files, the answer changed from 200 to 204, where 403 is documented.

The search for files of unmarked buckets had no margin, although files outside a window contribute to its spans. For availability, it now includes each file from which a span can continue into a window.
The catalog has no rate for a file with gaps, so such a file causes the refusal within 15 s of a window, or 36 hours in a slow band.

`test_past_window_between_two_files_of_an_unmarked_bucket_is_refused` in `tests/waveform/test_boundaries.py` failed without the fix.
