# Agreement with libmseed

Five differences were known: an invalid rate in blockette 100, a record without blockette 1000 next to noise, a timing
quality of 0 after conversion, a non-ASCII code, and a literal `--` location. The earlier comparison had missed them,
because it generated only valid records.

## What else differed

Reading libmseed 3.5.4 showed: leap seconds; years before 1900 and after 2100; day 366 and fractions of a second out of
range; NUL in a code; a repeated blockette 1001; blockette lengths and broken chains; inferred lengths that are not powers
of two; namespaces in identifiers; and all extra headers and the legacy encodings in conversion.

The differential test then found a period of minus infinity, the rounding of half a microsecond before 1970, and invalid
UTF-8 in a converted code. With 150 seeds of 1,000 records, every conversion agreed and 7 parsing seeds failed:

| Seeds | Cause | Change |
|---|---|---|
| 1 | A truncated record without blockette 1000 hid an intact one with unusual codes | Any header inside an inferred length now counts |
| 5 | Such a record extended over a later header | The same, and the test now allows for it as for other truncated records |
| 1 | libmseed overflows an invalid fraction of a second; 3.5.5 fixes that | The test refuses such a record |

`--` needed no parser change: libmseed keeps it as the location, so a query for `--` now selects both forms. Counting noise
as part of the preceding record, as libmseed does, was rejected: an answer that ends with such a record is unreadable unless
its length happens to be a power of two.

## Stored indices

A query parses the bytes of a block again and compares the total with the index. With other rules, a file that worked would
answer 503, and so would a new file on a gateway that is not yet upgraded.

| Option | Verdict |
|---|---|
| Drop the comparison | A disagreement would become a silently incomplete answer |
| Try the new rules, then the old | Equal totals can hide different records, and old gateways still fail |
| Record the rules in the index and its rows | Chosen. The old rules take one small file |

On 4,000 generated files, version 1 of the new code and the code of 0.2.0 built identical indices. Of their 52,744 blocks,
all that 0.2.0 could split gave the same records. It could not split 359 of its own blocks, and 353 of those still need a
new index. Every block of the version 2 indices could be split.

A stored index does not show that it is wrong, and a file whose records were all refused has none. So a correction must read
every file. That is `clast waveform reindex`, and not a background task, because only an operator knows when the archive's
disks can afford it. Copying to a new key was rejected, because it would leave a second name for good.
