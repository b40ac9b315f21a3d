# Availability omitted a slow channel whose window was between two files

Code review of [the fix for file boundaries](availability-at-file-boundaries.md) found it. Below 0.1 Hz, a window can lie between the last sample of one file and the first of the next, over 15 s from both.
The search found neither, so it listed no span, although it did for the same records in one file.

If a window is shorter than 36 hours, the longest distance of continuous samples that queries consider, the search now returns the catalog rows of that margin. Only a channel with a window between two
of its files uses them, and only if the rates in the rows allow a continuation. Margins are now per channel, so a slow channel no longer makes a query load the neighbouring indices of all others.

That first applied to every channel, which [made ordinary queries slow](short-availability-query-scanned-three-days.md). It now applies to slow band codes only, and costs them three to four times the catalog rows in day files. A query that would exceed its limit of rows that way searches 22 minutes around its windows, and then 15 s, as before.

`test_availability_lists_a_window_between_two_files_with_gaps` and `test_availability_does_not_depend_on_the_files_at_the_edges_of_a_window` in `tests/waveform/test_boundaries.py` failed without the fix.
