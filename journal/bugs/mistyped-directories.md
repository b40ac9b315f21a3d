# A space in the list of data directories

An independent tester (a model) set `CLAST_DATA_DIRECTORIES="/disk1, /disk2"`. The second item kept its space, so it was a relative path,
and the node stored slot files below its working directory. After a restart from another one, acknowledged keys were unreadable.

Paths had no parser. A node's directories, and all paths in a configuration file, are now refused if they are empty, start with `~`, or
start or end with whitespace. So is a relative path after a comma in a TOML string. Trimming would have been wrong: a node that already has
files at the literal path would open an empty directory and report them lost. The error names that path. Such a node does not start until
its files are moved.

The tests of paths in `tests/test_settings.py` failed without the fix.
