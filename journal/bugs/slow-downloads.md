# A few slow downloads held the whole read budget

An independent tester (a model) started 24 downloads at 2 MB/s, with a key each. After about eight, every other read got `SlowDown`. Each download held one or two
stripes for as long as its client needed to read them, and only a client that read nothing for 750 ms was evicted.

While reads wait for memory, a download is now also evicted if its client needs over a second for the rest of its stream, or for 32 MiB. It continues with reads
of at most what the client takes in half a second, so it is evicted once. The cost is one more fetch of the evicted stripes, and more requests and decoding for
the shorter reads. A new download still starts with a whole stripe, so a burst of slow ones that exceeds the budget several times can get `SlowDown`.

`test_slow_downloads_do_not_exhaust_the_read_memory` shows it. I saw it fail without the fix, with 503 for two of five downloads.
