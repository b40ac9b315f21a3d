# An unreadable metadata-directory.toml kept a node from starting

An independent tester (a model) found it by reading. A permission error on that file had the same type as one on the configured directory, which is a mistake in the configuration and so is fatal.

The node now ignores the file if another data directory has a readable copy, or the configured directory has a store. Otherwise the file may be all that locates the store, so the node serves its slots
without voting, and tries again every second.

`test_node_starts_although_it_cannot_read_the_record_of_its_metadata_directory` was seen to fail on the unfixed program.
