# A running node that a recovery missed never rejoined

Found by the simulation (seed 9471 of commit b56c975): after a recovery without a survivor, during message loss, three running nodes were in no
node table, and stayed absent until the schedule timed out.

A node that gets no probes asks `cluster` whether it must register again. For a name that the table lacks, that query failed with `NoSuchNode`, which
the node took for "no". It now answers "yes". A node that starts was never affected, because it always registers.

Test: `node_that_the_table_lacks_needs_a_registration`, seen to fail without the fix.
