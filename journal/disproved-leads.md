# Suspected bugs that needed no fix

Code review raised each of these. They were settled by reading the code, not by experiments.

| Suspicion | Why it breaks no promise |
|---|---|
| `bad_peers` never expire | An edge is recorded only when the two ends of a traced hop contradict each other, never after a timeout, so one end is faulty. An expiry would let a liar stay below the limit of 10 by lying slowly. Peers that are quarantined or removed stop counting, and `clast integrity lift` clears a node's edges |
| A cancelled waiter of `Admission` does not wake smaller ones | It was a bug, which 12568f5 fixed. `cancelled_waiter_admits_those_behind_it` tests it |
| A pass of the scrub counts as complete although it skipped slots | The manual says so, and the report counts those slots as not audited. A pass that waited for one slot would stop auditing the other 47. A gateway that reaches none of the available holders repeats the batch. The exit code of `--wait` [was a bug](bugs/scrub-without-audits.md) |
| After damage, the scanner can take a record that is embedded in a stored file for a real one | It can, if the enclosing record is damaged and the embedded one states the very volume, offset, write epoch and row at which it lies. A copy of a volume's own slot file lies beyond its offsets, so this takes a crafted file or a coincidence with another cluster's. No wrong byte follows: reads verify the chunk hash of the manifest, audits need the secret tag, and a recovery needs the manifest's MAC. At worst the holder is quarantined for a forged proof, which loses nothing and can be lifted |
| The repair traffic counters omit failed chains | The cluster's counters add the reports of successful chains, and a failed chain returns none. `clast_node_repair_cross_site_bytes_total` counts bytes as they are sent, including those of failed chains |
| `get` aborts if an election outlasts the 2 s lookup of a replacement | That request fails with 503 or a truncated body, as any read of an uncached key can during an election. `clast get` repeats each range up to five times after either, so it waits more than 10 s, and an election takes up to about 6 s |
