# A recovery applies the present bucket marks to past times

An independent tester (a model) recovered `cluster` without a survivor and marked the buckets again. A query of `/fdsnws/` with an earlier `asof` then included a bucket that had been marked after that time.

The history of the marks is only in `cluster`. The promise for `asof` has always been that present marks apply, and a bucket's own base URL is not affected. The document
had since claimed more, and now states this limit. The code is unchanged.
