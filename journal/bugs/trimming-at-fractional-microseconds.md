# Trimming at rates such as 3 Hz

The manual listed as a limit that trimming kept all of a version 2 record's samples before a window, and between two windows, unless the first requested one was at a whole microsecond.
A first fix rounded the start to a microsecond. An independent tester (a model) noted that this moves every sample of the record by up to 0.5 µs, and so breaks the promise that trimming keeps times.

No answer has both properties. A version 2 record starts at a whole microsecond, and its first sample is at its start. So a sample between two microseconds needs a predecessor in its record, or gets another time.

Trimming therefore never changes a time, and keeps as few earlier samples as that allows: those from the last one at a whole microsecond. That is at most 2 at 3 Hz or 30 Hz, and 3 at 256 Hz.
At a rate such as 0.99999 Hz it can be all of the record's earlier samples. Version 3 records are trimmed exactly.

`test_samples_stay_if_their_removal_would_be_inexact` in `tests/waveform/test_trim.py` has its assertion of exact times again. It failed with the rounding, as did
`test_trimmed_record_starts_with_the_last_sample_at_a_whole_microsecond`, and `tests/waveform/test_cuts.py`, which compares the times and values of whole answers with libmseed for random cuts.
