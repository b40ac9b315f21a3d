# A chunk that a returning copy shared was never released

Found by code review, after one run of a test had left such a chunk marked. When a recovery restores a server-side copy whose chunk has been superseded meanwhile, it queues that chunk for another search. The search finds the copy
and revises it, which queues the chunk again. Both entries had the same key, so the search deleted both, and kept the chunk because it had been referenced.

From format 18, the entry of the restoration has the complement of the write ID in its key. It costs nothing.

`chunk_that_a_returning_copy_shares_is_released_after_its_revision` shows it. I saw it fail without the fix.
