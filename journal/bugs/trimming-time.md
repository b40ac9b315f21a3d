# Trimming a long record took quadratic time

Found by an independent tester (a model). A valid request with 15,000 windows in one Steim-2 record of 0.9 MB held a network thread of the gateway for 21 s, and other requests waited for it.

Each window searched the frames from the start of the record. The windows are ascending, so the search now continues at the frame of the previous one. The work is then linear in the lengths of
the record and of its trimmed pieces.

`test_many_windows_of_a_long_record_take_linear_time` in `tests/waveform/test_trim.py` failed without the fix.
