# Acknowledging a loss finished the removal of a stopped holder

An independent tester (a model) found by reading that `integrity acknowledge` let a pending `cluster remove` of a stopped holder finish. That node could then never return the file's last
fragments, although an acknowledgement promises to delete nothing. [The fix for destroyed holders](removal-of-destroyed-holders.md) had dropped the files of every node that is down.

A volume's acknowledgement now lists the holders that were down when `remove` named them after it, and only their files are given up. A further acknowledged range empties that list.
No option is needed, so the documented order of commands works as before, and an earlier removal must be repeated. Such a removal gets 503 until format 18 is active.

Test: `an_acknowledgement_does_not_finish_the_removal_of_a_stopped_holder`, which was seen to fail with the unfixed program.
