# A superseded file with unreadable sectors was deleted

Found by code review. A node reads zeros in place of an unreadable sector, so its audits and surveys reported such a record as damaged. The collector took
that for evidence that a superseded file could not restore an undecodable range, and deleted it, although the error may be transient. The removal of a
node and the deallocation of omitted ranges used the same evidence.

Both answers now say whether the disk failed to read a part of the damage. Such an audit still yields its valid records, but ends with an error, so nothing
is given up. The collector examines the file again every 10 minutes. The cost is the file's space while the range is undecodable, and that the removal
of its node waits until the node is stopped. A node of an earlier release does not set the field.

Test: `test_file_with_unreadable_sectors_restores_a_range_later`. It fails with the unfixed program.
