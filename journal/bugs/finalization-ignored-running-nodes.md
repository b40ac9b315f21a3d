# `volume finalize` gave up files of running nodes

An independent tester (a model) found two ways in which the command lost acknowledged keys of an unreconciled volume, and exited with 0.

**A holder restarted during the audit of its file.** An audit without an answer counted as an invalid file, and the command checked only that every node had listed its files. It now fails and names the node.
Cost: a node that can never answer, because of its disk, must be stopped first. Test: `finalization_gives_up_no_file_whose_audit_gets_no_answer`, which was seen to fail with the unfixed program.

**A holder was starting, and not yet listed as up.** Only the finalization of a suspected tail looked for such nodes, and only among the holders in the table, which a recovery may not know. Both kinds now
probe every node that is listed as down, and treat one that answers like one that is up. They also fail if another node has come up by the time of the commit. This race has no test of its own.

A holder that had not registered yet was in no table, so no command could ask it. [A finalization that destroys nothing](../finalization-destroys-nothing.md) has replaced all these checks.
