# A leap second hid up to one second of a worse quality

An independent tester (a model) found it in the fix for [samples after a leap second](ignored-leap-second.md): a window with 19 raw samples got 204.

That fix added one second to a span that may end with a leap second, and the plan took that second as covered by the better quality. A record does not say whether its recorder counted the
leap second, so the plan now decides twice, once with each treatment, and omits a record only if it is covered in both.

The cost falls on a recorder that ignored the leap second. Its worse quality is also returned for the gap of 1 s that availability lists there.

`test_leap_second_of_a_better_quality_hides_no_later_samples` in `tests/waveform/test_boundaries.py` failed without the fix.
