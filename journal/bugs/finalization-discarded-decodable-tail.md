# `volume finalize` discarded a tail that had just become decodable

An independent tester (a model) restored a backup without six holders, started three of them, and at once finalized the volume for the other three. An acknowledged key was lost, although the running holders could decode it.

The [way out of a suspicion](suspected-tail-without-exit.md) caused it, before any release. It trusted the result of the last periodic check.

The command now lists the volume's files on every node that is up and repeats the check, so it fails with the proof of the old metadata. It also fails while a holder that is listed as down answers. That costs one request to each node.
`test_finalization_keeps_a_tail_whose_holders_have_just_returned` failed without the fix.
