# A recovery within the tolerance reported losses

Found by the simulation, in 29 of 5,651 schedules with `--kinds LostGroups`, and earlier by the fault harness. Each cause was read from the
slot files that the failing recovery saw.

| Report | Cause | Fix |
|---|---|---|
| Unreadable range, in a recovery of shards | An earlier recovery of `cluster` had skipped the release scan or lacked holders, so the hole was unknown or only marked | The scan looks for releases in every volume that is older than a recovery of `cluster`, and marked holes count as explained |
| Unreadable range or volume | Holders that were down had missed a release, so at most 3 files had the hole, which looked like damage | An audit shows the kind of each record. A range with a hole and without a manifest copy hides no key; a key that refers to it is still reported |
| Unreadable range | Only retained files had the records, and the scan read only current ones. Their manifest copies were not restored | The scan also reads retained files |
| Unreadable range of one record | An interrupted manifest copy was on too few holders | It is skipped if more files of its write epoch than the tolerance end before it |
| Conflicting object | The same bytes were written again in other part sizes, which changes the content hash | Sizes and checksums are compared too |

Tests: `release_that_holders_missed_is_a_loss_only_if_it_may_hold_a_manifest_copy` and
`tail_is_uncommitted_if_more_files_of_its_write_epoch_than_the_tolerance_end_before_it`, both seen to fail without the fixes. The other three fixes have only the simulation as their test.

Simulation seed 3890 of 56459e4 showed another case: three original files have an interrupted append, two holders are absent, and the other four files were repaired since and end before it.
The rule for interrupted manifest copies could not be applied to every tail, because an unfinished transfer of format 2 has the same header as a finished one, so a real loss would go unreported
(`files_of_unfinished_transfers_do_not_hide_the_tail`). A file that is created in format 18 now has header version 2, which rules that out, and the rule applies to every tail that such files lack.
Older files still lead to the report. `tail_that_more_repaired_files_than_the_tolerance_lack_is_no_loss` was seen to fail without the rule, and
`only_files_that_are_created_in_format_18_get_the_second_header_version` checks the header.

One case [has no fix](ambiguous-interrupted-append.md): an interrupted manifest copy that at most 3 reachable files lack.
