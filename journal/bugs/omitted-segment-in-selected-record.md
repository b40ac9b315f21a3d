# `minimumlength` and `longestonly` returned an omitted segment

Found by an independent tester (a model). If two windows of a bulk request fell into one record, and only one was selected, both were returned, because records were
trimmed to the windows. With either option they are now trimmed to the selected segments.

`test_answers_have_the_best_samples_of_the_windows_for_any_cuts` in `tests/waveform/test_boundaries.py` checks `longestonly` for such windows.
