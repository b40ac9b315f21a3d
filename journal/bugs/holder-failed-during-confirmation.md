# A write was acknowledged seconds after its gateway had listed a holder as down

An independent tester (a model) killed a holder and paused the shard leaders during repeated PUTs. Some got 200 four seconds after their gateway had listed the holder as down, and their keys were degraded.

An [earlier fix](stale-revision-at-acknowledgement.md) confirms the key in its shard after the last check of the holders. That command can take as long as an election, and nothing was checked after it.

The write now looks at the view again after the confirmation, and probes again if it took over 1 s or a holder is suspect. A completion of an existing key does the same after it has closed its upload. That probe is the cost.

`test_holder_that_fails_during_the_confirmation_is_not_counted` shows it. I saw it fail without the check after the confirmation; its case for the closing of an upload has only run with the fix.
