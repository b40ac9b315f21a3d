# A revision released a chunk that an absent copy shared

Found by the fault harness (`DestroyedRecord`, seed 8 with only the four disasters, on b56c975). A recovery had accepted the absence of a server-side copy, whose
manifest copy was in an unreconciled volume. Its source was uploaded again while degraded, and got a revision. The search for other references found none in the
catalog, so the old chunk was released. By reading, the copy would still have been readable through the replacement row of the chunk's hash, so only that row protected its data.

A superseded chunk without a reference now stays in its queue while any volume is unreconciled. The copies that are present still get their revisions, unless a whole page of such chunks
precedes theirs; until then they read through the replacement rows. The cost is a repeated search every 4 s, and the space, until the reconciliation ends. A first version counted the chunks as
referenced, which an independent tester (a model) pointed out kept their space for good.

The chunk that a returning copy shared was not released in one run, only marked. That was [a separate leak](requeued-chunk-kept-space.md).

Test: `test_revision_releases_no_chunk_of_an_absent_copy`, seen to fail on b56c975 before the unshared key was added to it.
