# A removal banned the node with the last fragments

An independent tester (a model) removed a stopped holder of a record that had undetected rot in five other slots. The repair found the rot, omitted the record and
retained the holder's file. The node was then removed, and could never return that file.

`cluster remove` looked for needed fragments only when the command was given. The retirement and `RetireNode` counted only slots, and status and `ok-to-stop`
knew nothing of salvaged files.

`list_needed_files` now names the retained and salvaged files for the command, the retirement, status and `ok-to-stop`. A listed file may be useless, for example
when the damage that caused the omission is its own, and must not block a removal forever. So the retirement of a node that is up runs the collector's audit,
`find_needed_row`, on each of its files, listed or not. A node that is down stays while it has a listed file, and `--wait` says so and exits. From format 16,
`RetireNode` names the files that were examined, and the state machine refuses a removal if a volume lists another. The retirement of a node that is only down is
unchanged, because that node can return.

The cost: each `RetireNode` of a removal scans the volume table, and a destroyed node with a retained file stays `removing` until that range is restored or released.
A node that is down when it is removed can still have a file that was replaced before the damage. The table does not know such files.

The tests are `a_removal_waits_for_the_fragments_that_its_own_repair_retains`, `a_node_is_removed_only_after_each_of_its_kept_files_has_been_examined` and
`the_holder_of_a_salvaged_file_keeps_running_during_the_repair`.
The first failed without the fix.
