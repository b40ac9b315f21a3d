# Stalled downloads took twice the read memory

An independent tester (a model) opened 760 downloads that read nothing, and the gateway grew to twice `read_memory`. Each was charged 512 KiB for its connection's write
buffer. The symbols in that buffer were slices of their runs, and kept one or two runs of up to 2 MiB allocated.

Charging every download for two runs would admit a ninth of the documented number. Reserving them for only some downloads, from the quarter of the send buffers that one
key cannot take, made another key's download fail in `test_overload.py`. So a download of more than 512 KiB now gives its connection copies. The cost is one more copy of
each of those bytes, whose effect on the read rate is not measured.

`buffer_of_a_long_download_keeps_no_run_allocated` shows it. I saw it fail without the copy.
