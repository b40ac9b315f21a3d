# An excluded file without records was reported as served

An independent tester (a model) read that the index report set `excluded` only for a file with index entries. `clast stat` then contradicted `clast waveform exclude`, and
`put --supersede`, which reads the same report, counted such a version as served. The report now gives the state in the catalog, at no cost.

`test_file_without_records_is_reported_as_excluded` shows it, and was seen to fail without the fix.
