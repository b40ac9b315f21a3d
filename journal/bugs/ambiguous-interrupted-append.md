# A recovery must report an interrupted append that few holders lack

Found by the fault harness (seed 409 of 960171f, and with the same symptom seed 525 of f18e290). After `LostAllGroups` without three holders, `cluster recover` reported 512 unreadable bytes of a volume whose
append had just been interrupted by the kill. The slot files were not kept, so the diagnosis rests on the logs and on the code: the recovery reports such a record if at most 3 reachable files lack it.

No fix is possible. Let the record be a manifest copy on 4 of 6 reachable holders, whose rows do not decode it. In one history, the append never reached the other two. In another, it was acknowledged, and those two then
returned to an older state of their disks. The files are the same in both, and no survivor need know of the append. In the second history an acknowledged key is missing, and the command promises to fail on a loss.
So it fails in both. Starting an absent holder ends the report, and `--accept-data-loss` deletes nothing.

The harness's check that a recovery within the tolerance reports nothing was therefore wrong for this case, and failed about 1 schedule in 300. It now reads the slot files of the running nodes itself. If every reported loss is a range
at which between 1 and 3 slots, and fewer than half, have ended, and another slot is absent, it passes `--accept-data-loss`. It still allows no absent or unreadable key afterwards, and any other report fails as before.
Test of that rule: `only_a_tail_that_a_few_files_lack_beside_absent_holders_is_ambiguous`.

The simulation applies that rule too, to ranges that it knows to be uncommitted. Before that, it reported two variants. In seed 30119 of `960171f`, the three files without the record came from repairs, and the survivor knew them. A transfer ends at the committed length, which
[a restored backup](../../docs/recovery.md#metadata-from-a-backup) can have reduced, so that does not show that the record was unacknowledged either. `known_issue_tail_that_few_replaced_slots_lack_is_no_loss` has these files.

In seed 5007 of `575334b`, an earlier recovery had adopted the manifest copy, and the operator released it once five holders had shown that it was uncommitted. The collector deleted two of those five files, and the next
survivor preceded the mark and the release. A superseded file still had the copy, and only three files ended before it. The holes of the other files look the same as those that a repair leaves in a lost copy.
