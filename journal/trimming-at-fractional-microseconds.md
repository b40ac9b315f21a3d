# Trimming kept samples outside the window at rates such as 3 Hz

The manual listed this as a limit. Version 2 stores a start time in microseconds, so trimming kept the samples before a window, and between two windows, unless the
first requested one was at a whole microsecond. The answer thus depended on where records began.

Trimming now rounds the start to the nearest microsecond, as libmseed does when it packs a record. No version 2 record can have both the exact samples and the exact time, so
the cost is a shift of at most 0.5 microseconds in such a record.

`test_start_of_a_trimmed_record_is_rounded_to_microseconds` in `tests/waveform/test_trim.py` failed without the fix. It replaces the assertion that the extra samples stay.
