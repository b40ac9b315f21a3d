# Availability showed a gap where a window's edge was between two files

Found by an independent tester (a model). For continuous day files and a window from midnight to midnight, a span lacked up to one sample period at each end, although the same records in one file
gave the whole window. The search ignored files outside the window, and spans were cut before they were joined.

The search now includes 15 s around each window, and is repeated with 1.5 sample periods if a slower channel ends near an edge. A span that another one of its quality continues across an edge is extended to that edge.

The cost is the catalog rows of the neighbouring files, and their index sections if they have gaps. A window without a sample needs [a wider search](slow-channel-between-two-files.md).

`test_availability_does_not_depend_on_the_files_at_the_edges_of_a_window` in `tests/waveform/test_boundaries.py` failed without the fix.

Another tester (a model) wrote a fuzzer that showed the same with `merge=quality`, where a span of another quality continues across the edge. Such a query now extends spans of any quality.
`test_merged_qualities_continue_each_other_at_the_edges_of_a_window` failed without that.
