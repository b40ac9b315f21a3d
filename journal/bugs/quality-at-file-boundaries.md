# A worse quality was returned where a window ended between two files

Found by an independent tester (a model). A query from midnight to midnight returned raw records beside the better quality that covered them, if that
was stored in day files. `minimumlength` dropped continuous data in the same way.

The plan knew only the spans that overlap a window. A segment therefore began at its first sample in the window, although it continued in the
previous file, and the time before that sample counted as uncovered.

The first search now reveals the sample rates. If a span starts or ends within 1.5 periods of a window's edge, and the channel has several qualities or the query
filters segments, the plan is repeated with that margin. So it is for a window shorter than the margin, which may lie between two files. Such a query costs a
second catalog search and the neighbours' index sections, and fails if those are unreadable. Other queries cost what they did.

A record that a better quality covers only in part is still returned with all its requested samples, as documented.

In `tests/waveform/test_boundaries.py`, `test_answers_have_the_best_samples_of_the_windows_for_any_cuts`, `test_minimum_length_counts_the_time_up_to_the_next_file`
and `test_window_between_two_files_of_a_better_quality_is_covered` failed without the fix.
