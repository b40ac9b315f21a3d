# `get` saved bytes that changed on the network

Found by an independent tester (a model), whose proxy inverted one bit of a response. `get` checked only lengths, and exited with 0.

It now compares the complete temporary file with the content hash before it renames it. That costs one more request, and a read of the local file.
A download of a part of a file, with `--range` or with gaps, has no stored hash to compare with. It still depends on TCP's checksum, or on TLS.

`test_get_saves_no_bytes_that_changed_on_the_network` in `tests/test_local_files.py` failed without the fix.
