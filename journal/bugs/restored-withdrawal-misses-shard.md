# A correction reopened a file whose withdrawal a recovery had restored

An independent tester (a model) recovered `cluster` and the shard while the manifest copy of a key's last correction was unreadable and that of the previous one was readable.

- After `withdraw`, `withdraw --undo` and `withdraw`, the key got 403, but `clast waveform exclude` and `include` made it listed and readable.
- After `withdraw` and `withdraw --undo`, GET gave 200, but listings and waveform queries omitted the file.

The recovery restored the [nodes' restriction](recovery-forgets-removals.md) only into `cluster`. And a withdrawal had the revision of its key's whole exclusion, so any later
correction published the shard's outdated state with a higher revision.

From format 18, an exclusion stores its withdrawal with a revision of its own, which only a withdrawal or an undo raises. A merge keeps the higher one. A recovery, and the scan of a
returning volume, copy the state of `cluster` to the shard if it is later. Appending an invented correction to the history was rejected: histories are merged by time, and no time
orders it correctly against every correction that can still return.

It costs about 45 bytes in the manifest copies of a withdrawn key, and one query per such key in a recovery. The key's history lacks the lost correction until its volume returns.

Tests: `test_shard_obeys_a_withdrawal_or_undo_whose_manifest_copy_is_lost`, which was seen to fail with the unfixed program, and
`latest_withdrawal_applies_in_any_order_of_merges_and_exclusions`.
