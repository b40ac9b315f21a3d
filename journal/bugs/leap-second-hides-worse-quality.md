# A leap second hid up to one second of a worse quality

An independent tester (a model) found it in the fix for [samples after a leap second](ignored-leap-second.md): a window with 19 raw samples got 204.

That fix added one second to a span that may end with a leap second, and the plan took that second as covered by the better quality. A record does not say whether its recorder counted the
leap second, so the plan now decides twice, once with each treatment, and omits a record only if it is covered in both.

A recorder that ignored the leap second also gets its worse quality for the gap of 1 s that availability lists there, as it did before both fixes.

No rule can avoid that without omitting samples. Take a record that contains the leap second, and a next one that starts where it would end without that second. A recorder that ignored the leap second
writes these bytes, and has no gap. So does one that counted it and then lost 1 s, for which only the worse quality has samples. The header's leap second flag is optional, so its absence decides nothing.
One answer must serve both, and Clast gives the one that lacks no sample, which is also libmseed's reading. `test_better_quality_that_ignored_a_leap_second_hides_the_worse_one` shows the other case, and is expected to fail.

`test_leap_second_of_a_better_quality_hides_no_later_samples` in `tests/waveform/test_boundaries.py` failed without the fix.
