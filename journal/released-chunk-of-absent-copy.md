# A revision released a chunk that an absent copy shared

Found by the fault harness (`DestroyedRecord`, seed 8 with only the four disasters, on b56c975). A recovery had accepted the absence of a server-side copy, whose
manifest copy was in an unreconciled volume. Its source was uploaded again while degraded, and got a revision. The search for other references found none in the
catalog, so the old chunk was released. By reading, the copy would still have been readable through the replacement row of the chunk's hash, so only that row protected its data.

A superseded chunk now counts as referenced while any volume is unreconciled. The copies that are present still get their revisions. The cost is the space of the chunks that are
replaced during that time, which is not released later.

Test: `test_revision_releases_no_chunk_of_an_absent_copy`, seen to fail on b56c975.
