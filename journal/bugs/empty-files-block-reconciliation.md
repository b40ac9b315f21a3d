# A volume stayed unreconciled after its holders had returned

Found by the simulation: 22 of 5,651 schedules with `--kinds LostGroups`. The earlier guess, a reserved write epoch that a holder kept, was wrong.

| Cause | Schedules | Fix | Test |
|---|---|---|---|
| A volume's first append reached only the holders that stayed up, and the recovery's entry covered it. The others returned with empty files. Their restart check required one byte, as a way to say "the file must exist", so it marked them as lost, and a lost file is not listed | 15 | A requirement says whether its file is optional. That of an unreconciled volume has length 0 | `file_of_an_unreconciled_volume_must_exist_but_may_be_empty` |
| The entry retained a file that the lost history had deleted, for a released or uncommitted range, and waited for it | 7, of which 3 were examined | Nothing waits for a retained file on account of a marked range that more slots lack than the tolerance. The file stays listed | `deleted_retained_file_is_not_awaited_for_a_marked_release` |

A third cause appeared later, in seed 178 of the test suite. An empty volume had an interrupted first append on three holders, and a wiped one could have completed it.
No file is awaited for a tail of the first write epoch that more of its original files lack than the tolerance. In a later write epoch those files may be superseded
ones, so the wait remains. Test: `wiped_file_is_not_awaited_for_a_first_append_that_most_holders_lack`; only the seed was seen to fail without the fix.

The first two tests were seen to fail without the fixes. Every change of the simulated code moves the seeds, so the schedules were checked by their failure rate.
