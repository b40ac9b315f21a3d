# Trimming and conversion multiplied a query's memory

Found by an independent tester (a model). A query reserved memory for stored bytes, but each batch was trimmed and converted as soon as it was read. Trimming makes a
record of the source's length for each window, so one anonymous POST took 1.6 GiB. Converting long Steim records of version 3 expands them sevenfold, so six downloads took 1.3 GiB.

Batches now hold stored records. The merger trims and converts a record when its start time is due, in steps that each yield about one source length, and sends runs of 256 KiB.
What it holds beyond the batch's reservation is reserved as it grows. The cost is that one task now does this work for a query instead of one per read, and that a record
with many windows is decoded once per step.

`test_trimming_to_many_windows_is_streamed` and `test_conversion_of_long_records_is_streamed` in `tests/waveform/test_memory.py` failed without the fix.
