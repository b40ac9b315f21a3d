# An unreadable mount point stopped a node

An independent tester (a model) found this in the fix for transient disk errors, before its release. If the metadata disk was not mounted and the
service could not read its empty mount point, the node exited instead of serving its slots, also after the operator had chosen another directory.

A directory that cannot be read now counts as one that may have a store, which skipped the check of the mount. That check now needs a store that can be seen.

Test: `test_node_serves_its_slots_if_the_mount_point_of_its_metadata_disk_is_unreadable`, which was seen to fail without the fix.
