# Deleted slot files counted as safe

An independent tester (a model) deleted the slot files of three running nodes. Status stayed `safe`, a later small write was acknowledged, and three more losses made it unreadable.

A probe ignored `ENOENT`, because the collector may have deleted the file that it drew, and went on to `identity.toml`. Small appends used the cached descriptor of the unlinked file.

Each probe now compares the directory's entries with the node's table, and a missing file is lost unless its disk was unmounted. An append checks the file's length before it writes,
and every sync checks that the path still leads to the same inode before it is acknowledged.

The cost is three `stat` calls for each group of appends, and one listing of `volumes` for each disk every 4 s. Neither was measured.

`lost_files::an_append_is_refused_if_a_restart_would_not_find_it` and `a_probe_finds_a_missing_file_which_can_be_read_once_it_is_back` show it. The tester's script passes.
