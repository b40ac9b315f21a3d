# Small queries of a file with many gaps exhausted a gateway's memory

Found by an independent tester (a model). Each of 300 one-minute queries read and decoded the same index section of 11 MB without a reservation, which took over 2.4 GiB.

A query now reserves the stored and the decoded size of an uncached section above 128 KiB before it reads it, and so queues for the pool of large queries. It runs
such loads 32 MiB at a time, so that a query of many such files still fits. The cost is that these queries can wait behind large ones until the section is cached.

`test_concurrent_loads_of_a_long_index_section_are_charged` in `tests/waveform/test_memory.py` failed without the fix.
