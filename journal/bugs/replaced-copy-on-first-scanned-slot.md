# A replaced manifest copy was reported as lost

Found when the recovery tests first ran on a grid. A manifest copy had been stored again and released, and one holder had missed the release. The recovery looked for a duplicate of an
unreadable copy only if a slot that it had scanned *earlier* lacked the record. The scan of volume 1 starts at slot 1, and the test's holder had always been that of slot 0, which has no unit row in a grid.
A hole of 512 bytes frees no block, so the order by hole bytes did not help. The recovery then reported an unreadable range, and asked for `--accept-data-loss`, in either layout.

It now looks for a duplicate of every unreadable copy.

Test: `manifest_copy_that_was_stored_again_and_released_is_not_a_loss`, whose grid was seen to fail before.
