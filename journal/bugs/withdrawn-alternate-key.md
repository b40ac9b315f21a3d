# An alternate key exposed a withdrawn file

An independent tester (a model) found this in the fix for [keys written during a loss](key-written-during-a-loss.md), before its release. The earlier content of a
withdrawn key was readable under its alternate key, until the scan reached the copy with the withdrawal: 1.6 s with 500 keys in the volume.

The first pass, which records withdrawals before any key is inserted, dropped those whose key had other content. It now records them for the alternate key.
If the copy with the withdrawal never returns, nothing can know of it.

Test: `returning_keys_neither_displace_nor_close_later_files`, which was seen to fail without the fix.

From format 17, a recovery restores the withdrawal from the nodes before its holders return. The tester's script for the returning withdrawal can therefore no longer write the key again, and stops in its set-up.
