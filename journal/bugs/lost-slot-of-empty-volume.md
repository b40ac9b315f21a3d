# An undamaged node reported a lost slot after a recovery

Found by the fault harness (seed 544 of f18e290): after `LostClusterGroup`, a node declared a slot lost that had been repaired with length 0. The logs of that run were not kept, and the seed
has not failed in that way again. Code review found two paths to that report, and it is not known which one the run took, if either.

- The survivor listed the volume as empty, and its first append was interrupted after it had reached enough holders to decode. The recovery kept the tail, and marked the slot of each holder with an
  empty file as lost. After any later append, the same interruption leaves such a slot active, with the tail as damage. It now does so here too, and the restart check accepts the empty file.
- A recovery marks a slot as lost if the survivor names a file that the lost history never created, or deleted after a move. A node that registered while the group was closed ignored such a slot. One that
  registered later reported it as its own loss, which raises `clast_node_lost_slots` and its alert. A missing file is now no new loss if the table already lists its slot as lost. A file that exists is still checked.

Tests: `holder_that_missed_the_first_append_keeps_its_slot`, `file_whose_records_are_all_listed_as_damage_may_be_empty` and `missing_file_is_no_new_loss_if_its_slot_is_already_lost`. All three were seen to fail
without the fixes. They are unit tests; neither path was reproduced with processes.
