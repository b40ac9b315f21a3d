# Two layouts hid that the metadata disk was not mounted

An independent tester (a model) started a node without its metadata disk. If `metadata_directory` was one of its data directories, the node created a store below the empty mount point and voted from it, or exited if it
lacked the permission. If it was a link to that disk, the node exited.

A store in a data directory has no record of its mount point, and a configured directory was created even if it was an absent data directory. A dangling link was not followed, so it matched no record. No store is
now created in a data directory that is not open, and such links are resolved. In both cases the node serves its slots and waits for the disk.

The tests are `no_store_is_created_in_a_configured_data_directory_that_is_absent` and `a_link_to_an_unmounted_disk_is_no_error_of_the_configuration`. Both failed without the fix.
