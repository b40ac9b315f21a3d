# The checker rejected a key that was written again after an accepted loss

Simulation seeds 8842 and 41971 of `960171f` failed with `ChangedFile`. In both, a recovery had been finished with `--accept-data-loss`, and the loser of an earlier race repeated its write
while the key's volume was still unreconciled. It was acknowledged, and the earlier content returned as `KEY.conflict-…`.

That is the [documented behaviour](../../docs/recovery.md#when-holders-return), and the checker already accepted the alternate key. It did not accept the new content if a client had seen the old one.
It now does so for a write of a key that no response has shown since an accepted loss, if it began before the volumes were reconciled. Any other change is still a violation.
`key_may_get_other_bytes_once_after_an_accepted_loss` covers both cases.
