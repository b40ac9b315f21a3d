# An added site made writes depend on each of its nodes

An independent tester (a model) added a site of 3 nodes to two sites of 6, with the small profile, and killed one new node. Writes and repair stopped with 14 nodes up,
and `clast_cluster_spare_nodes` was 5. The documented pilot had the same problem with five sites and three dead nodes.

The limit of slots per site began as soon as the members could satisfy it, even if that needed all of them. Two promises conflict in such a cluster: writes continue
with 10 nodes down, and no site has more than 10 slots.

The first fix relaxed the limit by the shape of the cluster alone. An independent tester (a model) found that this weakened I3: five equal sites of 14 to 17 nodes, which had always kept the
limit, exceeded it when a site was down, and adding nodes could relax a strict limit. No rule on the shape can avoid that. Sites of 4, 4 and 3 nodes kept the limit, and the tester's
6, 6 and 3 only have more nodes.

So the rule now uses the history. From format 17, `cluster` makes the limit *provisional* when a node joins a cluster that has volumes and no limit, and strict for good once the sites have slack.
Under a provisional limit, placement uses the lowest limit that the writable nodes can satisfy. Every other cluster stops writes at the limit, as the previous release did, and its
`spare_nodes` and advice count the worst failures.

The cost: a volume that a growing pilot writes or repairs while nodes are down can exceed the limit until its slots have moved back. Status warns if data depends on a site. A pilot
whose `cluster` group is lost has a strict one. [Earlier pilots](former-pilot-site-limit.md) are recognized from format 18.

The tests are in `clast-planner/src/site_limit.rs`. `an_established_cluster_never_exceeds_the_site_limit` and `a_growing_pilot_may_exceed_the_site_limit_until_it_has_slack` check the
state machine. The first makes the placement that the former test expected to succeed, and failed with the former rule.
