# `cluster recover` found nothing to recover just after the nodes had started

Found by the fault harness (`PartialBackup`, 1 of 8 schedules on b56c975). The harness restored a backup, started the nodes and ran the command 0.4 s later. It answered that
there was nothing to recover, and the gateways then stopped with `lost_history`.

A node lists no slot file until its restart check ends, and the search for a proof took that for a node without a proof. The command now first waits for the restart check of
every node that answers, as the scan of a restored `cluster` already did.

Test: `preview_waits_for_the_restart_checks_of_the_nodes`, seen to fail without the fix.
