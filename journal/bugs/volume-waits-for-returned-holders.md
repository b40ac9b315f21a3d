# A volume stayed unreconciled in two simulated schedules

The simulation found both in a build of `86c82d4`. The reconciler kept logging "no node has shown the file that these slots had before the recovery".

**Seed 9212.** A recovery from a stale survivor reached three files of a volume, and adopted their tail of 2,048 bytes, which an interrupted append had left. The survivor also named three files that the lost history
had moved and deleted. Repairs listed those as retained for the tail, and the reconciler waited for them, because a file that a node does not list may be on an unmounted disk. By then six returned files ended before the tail.

The reconciler no longer waits for a retained file on account of a tail that more finished files of its write epoch lack than the tolerance, because no commit can have covered it (I2).
It still waits for a file of every slot, and for every node and disk. Test: `deleted_retained_file_is_not_awaited_for_an_adopted_tail_that_was_never_committed`.

**Seed 7067.** Every record of a volume had been released, which three holders missed. The recovery and the reconciler therefore gave it no entry, so the round counted as healed. The next round wiped three of the
holders that had applied the release, and cut off a fourth. Most remaining files then had the records, so the reconciler created an entry and waited for the wiped files.

An empty file already kept an undecodable volume without an entry from getting one. So does now a file of the volume's creation that is one hole up to its length. Nothing is deleted, and the volume gets its entry once
any record can be decoded. Cost: `clast status` does not name such a volume if that one file has instead lost every record to bit rot. Test: `released_volume_gets_no_entry_when_some_of_its_released_files_are_lost`.

Both tests were seen to fail without the fixes, and both seeds pass on `86c82d4` with them.
