# Availability's request lines omitted the first or last sample

Found by an independent tester (a model). At rates such as 30 Hz, the lines of `format=request` made dataselect drop a sample, because their times were rounded
to the nearest microsecond. They are now rounded outward. The other formats are unchanged.

`test_request_lines_select_every_sample` in `tests/waveform/test_boundaries.py` failed without the fix.
