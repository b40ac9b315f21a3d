# A gateway that reached few nodes kept its repairs

An independent tester (a model) cut one gateway off from every node but the Raft leaders, and killed a holder. That gateway renewed its lease, so it kept its share of
the volumes, and they were never repaired.

Work was divided among all gateways with a lease. The node table already shows whose probes fail, but those votes also appear briefly at each real failure, and
would move work back and forth. So each gateway counts the nodes that it has suspected for four renewals although they are listed as up, and reports that count with its
lease. Work is divided among the gateways within one node of the lowest count, so some always remain. Probes are still divided among all, or the count could not fall again.

The cost: this needs format 16. If most gateways have bad links, the others do all the work. Lying nodes can cause that too, by failing the probes of chosen gateways.

The test is `a_gateway_that_reaches_only_the_leaders_gives_up_its_repairs`, which failed without the fix.
