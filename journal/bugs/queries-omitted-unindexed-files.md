# Time queries omitted a readable file whose index a recovery could not read

An independent tester (a model) damaged the time index of a file beyond the tolerance, and recovered the cluster. The key returned without rows, and queries answered 200 or 204 without it.

A shard now lists the keys that were restored without their rows, and refuses searches of a bucket while one of them is readable and not hidden. A gateway indexes the content again,
and publishes a revision. Rows that are derived from the content during the recovery were rejected: they name ranges of the stored index, which depends on the part boundaries, and the
closed cluster cannot store a new one.

This needs format 16. All queries of such a bucket get a 503 until the index is stored, which needs enough nodes for a write. A file whose content is unreadable too was still omitted at first. Nothing
shows which queries it would match, so it now fails them too, until it is uploaded again or excluded, or its loss is acknowledged.

An independent tester (a model) noted that this lets an undecodable range affect other files. It takes the loss of the shard as well, and then the two promises conflict: a query must include
every acknowledged file or fail, and the only records of this file's channels and times were the shard's rows and the lost index. A wrong answer is worse than a 503 that names the key.
Bounds in the manifest would narrow the failures for new files, but not end them; they were not added.

Tests: `queries_include_a_file_whose_index_was_lost_or_fail` and `queries_fail_until_the_loss_of_a_file_without_an_index_is_acknowledged`.
The first fails with the unfixed program.
