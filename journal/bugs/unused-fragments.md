# Keys stayed unreadable although their fragments had full rank

An independent tester (a model) showed this in three ways. Each was a place where repair trusted the volume table about what a file holds.

| Fragments | Cause | Fix |
|---|---|---|
| Valid staged records that a checkpoint had listed as omitted | The second audit of damaged ranges skipped omitted ones | It covers them. They are usually holes, which cost one seek |
| The records of a retained file outside the ranges for which it was retained | It was audited only there, and the collector, which salvages files, never sees a retained one | It is audited in every range beyond the tolerance |
| A returned file that lacks one record, when more slots are lost than the tolerance | A transfer omits a range only if its helpers would suffice without damage, and that test left out the returned file. The transfer failed at that record | The test counts audited retained and salvaged files |

The third also blocked a staging volume in which an open upload uses the undecodable record. Reads still do not use salvaged files; they wait for the repair.

The cost is a longer audit of a retained file while its volume is beyond the tolerance. Its result is kept for an hour.

The tests are `valid_records_in_an_omitted_range_of_a_current_file_are_used`, `a_returning_holder_restores_a_volume_around_a_record_that_it_lacks` and, in the
planner, `a_record_that_a_returned_file_lacks_is_omitted_although_the_slots_alone_lack_rank`.
The first two failed without the fix.
