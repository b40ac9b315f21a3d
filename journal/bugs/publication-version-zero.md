# Quality R replaced publication version 0

Found by an independent tester (a model). miniSEED 3 records of the unknown publication version 0 are listed and selected as D, but `Quality` was ordered by number, so R replaced them.
Version 0 now ranks between versions 1 and 2. Stored indices are unaffected.

`test_answers_have_the_best_samples_of_the_windows_for_any_cuts` in `tests/waveform/test_boundaries.py` has such channels. It failed on the program that had none of these fixes.
