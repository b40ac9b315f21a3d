# One full disk stopped all uploads, although its node had an empty one

An independent tester (a model) filled one disk in a cluster without a spare node, and added an empty disk to its node. With 33 partly filled volumes, every upload then got 503.

A gateway does not reopen a volume whose append met a full disk. It recorded at most 16 of them for each node, so that a lying node cannot make it create volumes without end. It reopened the 17th forever,
because a volume with room is preferred to a new one.

The limit now applies only to volumes that were created in the hour after the node's first refusal. So a lying node can make a gateway abandon 16 volumes an hour instead of 16 a day, and each is used again after a day.
A gateway still tries each affected volume once, so uploads are delayed meanwhile.

`node_rules_out_every_earlier_volume_but_few_new_ones` tests the rule, and failed when the limit applied to every volume.

**Still open:** another tester filled a second disk of that node within the hour. It had more than 16 of the new volumes, so all uploads stopped again until the gateways were restarted. Without that limit, a node that refuses
every append could make a gateway create volumes without end. `known_issue_volumes_on_a_second_full_disk_are_skipped` is expected to fail.
