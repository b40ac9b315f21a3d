# Destroyed holders could not be removed after an acknowledged loss

An independent tester (a model) destroyed six holders and followed "When holders cannot return" in docs/recovery.md, with `integrity acknowledge`. Its last step, `cluster remove`, was refused.

Repair had replaced their slots and retained their files. A node that is down may return such a file, so it could not be removed until the range was restored or released, and an acknowledged file keeps its range for good.

Once every undecodable range of a volume is acknowledged, the files of its holders that are down no longer count as needed, if their [removal is requested afterwards](acknowledgement-finished-removal.md). A running node is still audited first. The cost: an operator who acknowledges a loss and then
removes a holder that was only stopped gives up its fragments.

The test is `destroyed_holders_can_be_removed_once_the_loss_is_acknowledged`, which failed without the fix.
