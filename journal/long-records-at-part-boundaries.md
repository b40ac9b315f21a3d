# A multipart upload can omit a very long record

Open, without a test. An independent tester (a model) found that the check of part boundaries misses a miniSEED 3 record of 200 to 300 KB at a boundary, if it embeds
miniSEED 2 records or follows a record without a length. By reading, `list_checks` looks only 64 KiB beyond the boundary. `clast waveform reindex` corrects such a file.
