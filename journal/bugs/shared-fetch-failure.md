# Reads of a lost key failed a healthy key with the same bytes

An independent tester (a model) let clients retry an undecodable key. Reads of another key with the same bytes got 503, and so did the upload that would have restored the
first. Concurrent reads shared a fetch by chunk hash alone, and with it its error.

A read now joins only fetches of its own addresses. If such a fetch fails and also needed other symbols, the read fetches its own by itself. Cached symbols are still shared
by hash. The cost is that concurrent first reads of equal bytes at different addresses each fetch them.

`failure_is_shared_only_with_reads_that_need_the_whole_fetch` shows it. I saw it fail without the fix.
