# Gateways that reached one site declared the others down

An independent tester (a model) found it in the relaying of Raft requests. Two of three gateways reached only the nodes of one site. They renewed their leases through relays, and as
a majority of the probers marked the 8 other nodes down. The third gateway then refused every upload. Before the relays, this needed the leader of `cluster` to be in that site.

A lease was the only evidence that a prober reaches the cluster. Two rules now use the probes themselves, so no format changes:

- A gateway most of whose probes fail declares a node down only if all its probers suspect it.
- A gateway is *impaired* if its share of suspected nodes exceeds the lowest by a quarter. Its suspicions then do not count, and a node that has only such probers gets a fourth.

A gateway that dies with its site has no votes, and makes all others look impaired. So a majority of all probers still declares a node down once, and a gateway that reaches
the node reverts that.

The cost: gateways that miss between a quarter and a half of the nodes can still list them as down for a few seconds. If most nodes die together with a gateway, they are declared down only when its lease has expired.

The first version ignored the successful probes of an impaired gateway too. An independent tester (a model) showed that with two gateways and one failed link between unequal sites, the other
gateway then declared the smaller site down alone. `an_impaired_gateway_keeps_up_the_nodes_that_it_reaches` covers that.

The other tests are in `health/probers.rs`. `test_gateways_that_reach_one_site_do_not_stop_the_writes_of_another` was seen to fail on the unfixed program.
