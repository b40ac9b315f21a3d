# `get` overwrote other files through symbolic links

Found by an independent tester (a model). A restore of a prefix wrote the key `latest` through a local link over `day-6`, and exited with 0. With a link
to standard output, `get` replaced the redirected file, and a second run replaced the link. A replaced file of mode 0600 became 0644.

The temporary file was created beside the canonical form of every destination, and renamed over it. `OutputFile` now follows only a link that the user has named,
refuses one that leads into /proc, and copies the mode and owner of the file that it replaces. `waveform get` and `fragment decode` had the same flaw with descriptors.
Below the destination, `get` replaces a link to a file instead of its target, and replaces nothing behind a link to a directory. Paths with links come last and
one at a time, because they may lead to the file of another key. That costs their concurrency.

Code review also found that the rename was not synced, so a power loss after exit status 0 could lose the file. `OutputFile::persist` syncs the directory, and the
parents of those that it created, which costs one more sync per file. No test cuts the power.

The first four tests of `tests/test_local_files.py` show it. All failed without the fix.
