# A gateway whose program was replaced exited at a recovery

An independent tester (a model) replaced the program file, as an upgrade does, and ran a recovery. The gateway ended with "No such file or
directory" instead of restarting, because it asked for its path only then, when the kernel had appended " (deleted)".

It now takes the path at its start. `tests/test_lost_history.py` replaces the file before its recovery.
