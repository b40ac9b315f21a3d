# The time indices of uploads were outside every memory budget

Found by an independent tester (a model). A file whose channels alternate needs one index entry per record, so 16 concurrent uploads of 500 MB took a gateway far beyond its documented memory.

Uploads, completions and reindexing now charge their index to a budget as it grows, and until its encoded form is dropped. Waiting for that budget could deadlock, because an upload holds write memory
meanwhile. So one index at a time is exempt, and any other that does not fit is discarded. A completion also decodes the index of one part at a time, instead of 16.

The cost is a `SlowDown`, which an upload gets only at the end of its body. Small files and other formats never get it.

The tests are in `crates/clast-waveform/src/index_budget.rs`. They test the new budget, so they cannot run without it.
