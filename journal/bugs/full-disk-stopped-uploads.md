# One full disk stopped all uploads, although its node had an empty one

An independent tester (a model) filled one disk in a cluster without a spare node, and added an empty disk to its node. With 33 partly filled volumes, every upload then got 503.

A gateway does not reopen a volume whose append met a full disk. It recorded at most 16 of them for each node, so that a lying node cannot make it create volumes without end. It reopened the 17th forever,
because a volume with room is preferred to a new one.

The limit now applies only to volumes that were created in the hour after the node's first refusal. So a lying node can make a gateway abandon 16 volumes an hour instead of 16 a day, and each is used again after a day.
A gateway still tries each affected volume once, so uploads are delayed meanwhile.

`node_rules_out_every_earlier_volume_but_few_new_ones` tests the rule, and failed when the limit applied to every volume.

Another tester then filled a second disk of that node within the hour. It had more than 16 of the new volumes, so all uploads stopped again until the gateways were restarted.

The limit now counts rounds instead of volumes. A refusal of a volume that is newer than the current round starts the next one, which covers every volume that exists then. A full disk thus takes one round, however many
volumes it has. A lying node gets 16 rounds an hour, each with the few volumes that the gateways have had to create since the last. The expected failure had given each refusal its own newest volume, which is the
pattern of the lying node and contradicts the other test. `volumes_on_further_full_disks_are_skipped` replaces it, with three disks of 33 volumes each.
