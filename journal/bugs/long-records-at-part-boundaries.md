# A multipart upload omitted a very long record

An independent tester (a model) found that the [check of part boundaries](records-at-part-boundaries.md) passed although the assembled index lacked a record: one of 200 KB
that embeds miniSEED 2 records, or one without a length before a record of 300 KB. The check took the end of its range for the end of the file, and could start at an embedded
record, so both of its sides made the same mistake. Code review added a record whose signature is split between two parts that have no other miniSEED.

The check now proves its result. It starts before every truncated record that the end of the left part may have caused. It uses the seam that the assembly uses, and its single scan must reach the
right part's first record without needing more input. Otherwise the whole file is indexed.

That also happens if a part has 100 skipped ranges, because its summary lists no more. A completion of any other format now reads 96 bytes at each boundary.

`long_records_survive_any_part_boundary` and `only_record_of_a_file_survives_a_part_boundary_in_its_signature` in `crates/clast-mseed/tests/mseed/indexing.rs` failed without the fix.
`unusual_files_have_the_same_records_in_any_parts` compares 300 generated files.
