# A pilot that grew before format 17 stopped its writes when one node died

An independent tester (a model) added a site of 3 nodes to two sites of 6 while format 16 was held, activated the latest format, and killed a new node. Every PUT got 503.

Format 17 [relaxes the site limit](site-limit-without-slack.md) of a pilot when a node joins it. No earlier format recorded that a cluster had been a pilot, and its shape cannot tell.

The `cluster` group has that history nevertheless, and the first lease renewal in format 18 evaluates it once. The limit becomes provisional only if three things hold:

1. Too few sites for the limit existed when the template matrix was set. The change log has the order, because neither entry ever changes.
2. The slots of the oldest volume that were never replaced are in too few sites. That rules out a gateway which merely started before the nodes.
3. The cluster has never had slack, if its joins are repeated in the order of the node IDs, with the removed nodes.

The cost: a former pilot for which the evidence is ambiguous keeps a strict limit, as in the previous release. That is one that began with five sites, had slack if its removed nodes count, or has lost its `cluster` group.

`only_a_former_pilot_that_never_had_slack_gets_a_provisional_limit` shows it, with three histories that must stay strict. I saw it fail without the fix.
