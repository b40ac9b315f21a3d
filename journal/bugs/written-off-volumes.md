# A wholly lost volume blocked repair and drains forever

An independent tester (a model) destroyed six of a volume's nine slot files and acknowledged the loss. `cluster drain --wait` of a surviving holder was then accepted
and never ended. The simulation had met the same state in volumes with only undecodable, marked ranges, and released the marks to get past it.

A transfer waits if its helpers would not suffice even without damage, so the lost slots were never replaced. A move needs all slots, and the check of a drain
looked only at the slots that would move.

The wait now ends when all of the volume is undecodable, and is acknowledged or marked. Repair then commits files that omit everything, and retains the old ones, so a
returning holder still restores the volume. An unreconciled volume keeps waiting. Until then, a drain of any holder of the volume is refused. The simulation no
longer releases such marks.

The cost: if the holders of such a volume return after all, their slots are copied instead of counting at once.

The test is `the_holders_of_a_lost_volume_can_leave_once_its_loss_is_acknowledged`, which failed without the fix.
