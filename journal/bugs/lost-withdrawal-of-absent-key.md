# A second recovery lost the withdrawal of an absent key

Found by an independent tester (a model). After a recovery with `--accept-data-loss`, an absent key was withdrawn, and got 403 when its holders returned. A
later recovery of `cluster` alone reported no loss, and the key then served the withdrawn bytes. Only `cluster` stored that withdrawal, because an absent key has no manifest copy.

Every withdrawal is now also a [restriction](recovery-forgets-removals.md) on the nodes, which works while too few of them are up for a write. That needs format 17. The key's history
still lacks the reason and the author of such a withdrawal, which only the gateway's log has.

Test: `test_withdrawal_of_an_absent_key_survives_the_next_recovery`. It was an expected failure before the fix.
