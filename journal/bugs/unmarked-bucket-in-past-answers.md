# A bucket without a mark was served for past times

An independent tester (a model) read that `bucket waveforms off` no longer hid a bucket from `asof` queries at `/fdsnws/`. The history of marks, which keeps
[past answers](changing-past-answers.md) from changing, had replaced the present mark.

A bucket is now served only if it has the mark at both times. Omitting one that has lost it would change a cited answer unnoticed, so the query first looks for catalog rows of such
buckets in its windows. If there is one, it gets 403 with the bucket's own base URL. Other queries keep their answers.

The cost is one more catalog search for a time before a mark was removed, and that the refused citations need the buckets' own URLs, or the mark again.

`test_past_answer_with_files_of_a_bucket_that_is_unmarked_now_is_refused` in `tests/waveform/test_finality.py` failed without the fix.
