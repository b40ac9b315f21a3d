# A late duplicate of a part failed a completion

An independent tester (a model) sent a part again, with equal bytes, during the completion of its upload, as a client's retry can. The completion got
400 `InvalidPart`, which clients do not retry. The catalog compares the IDs of the parts, because the chunks of a replaced part are released.

After that rejection the gateway now lists the parts again. If each still has the listed ETag, content and checksum, it completes the upload with the
current ones, in up to five attempts. A part with another ETag is still `InvalidPart`. The cost is a second rewrite of the short parts.

`test_part_that_is_replaced_during_a_completion` shows it. I saw it fail with `InvalidPart` without the fix.
