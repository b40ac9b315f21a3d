# An added site made writes depend on each of its nodes

An independent tester (a model) added a site of 3 nodes to two sites of 6, with the small profile, and killed one new node. Writes and repair stopped with 14 nodes up,
and `clast_cluster_spare_nodes` was 5. The documented pilot had the same problem with five sites and three dead nodes.

The limit of slots per site began as soon as the members could satisfy it, even if that needed all of them. Two promises conflict in such a cluster: writes continue
with 10 nodes down, and no site has more than 10 slots.

The limit is now *strict* only if it does not make writes depend on fewer nodes than before the smallest site was added, up to the tolerance. Otherwise placement
uses the lowest limit that the writable nodes can satisfy, and from format 16 the state machine accepts that. Relaxing the limit in every cluster was rejected: an
established cluster would silently write volumes that do not survive the loss of a site. Under a strict limit, `spare_nodes` and the advice now count the worst failures.

The cost: a volume that a growing cluster writes or repairs while nodes are down can exceed the limit until its slots have moved back. Status warns if data depends on a site.

The tests are in `clast-planner/src/site_limit.rs`, and `a_growing_cluster_may_exceed_the_site_limit` checks the state machine.
