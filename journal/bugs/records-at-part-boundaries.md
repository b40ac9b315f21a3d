# A multipart upload lost unusual records at part boundaries

Found by an independent tester (a model). A record without blockette 1000, or one that followed a truncated record, was truncated or omitted if a part boundary split it,
although a single PUT served it. Each part and each seam was indexed as if the file ended with it.

A completion now reads the surroundings of each boundary, and indexes them both whole and in pieces. If the results differ, it indexes the whole file. That costs a read of about
128 KiB per boundary in miniSEED, and in the rare case one of the file.

`clast waveform reindex` corrects stored files. It now reads every multipart file, because an index does not record whether its boundaries were checked.

`test_unusual_record_at_a_part_boundary_is_served` in `tests/waveform/test_boundaries.py` failed without the fix.
`boundary_checks_pass_only_if_the_parts_have_the_records_of_the_whole_file` in `crates/clast-mseed/tests/mseed/indexing.rs` tries every boundary in five files.
