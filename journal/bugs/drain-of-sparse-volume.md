# The drain of a mostly released volume never ended

An independent tester (a model) drained a node whose slot stored 123 KiB of a committed length of 60 MiB. The check accepted a spare node
with 48 MiB, and the planner of moves never did, because it compared the free space with the committed length.

Moves now use the stored length, as the check and repairs do. `released_ranges_need_no_space_on_the_target_of_a_drain` failed without the fix.
