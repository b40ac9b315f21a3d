# Uploads failed on slow links although they progressed

A developer (a model) ran 14 uploads over links of 30 Mbit/s per site, and then one upload with a single slow site. An independent tester (a model) found the third cause by reading.

| Cause | Fix |
|---|---|
| An admitted upload got `SlowDown` when its next stripe had waited 30 s for memory | It waits as long as some stripe has got memory in the last 30 s, for at most 10 minutes |
| Holders that lagged 3 s behind the others closed their volume. If every volume needed them, the stripe was resubmitted until it got a 503 | Once no volume could be opened without slow holders, the volumes of the next 5 minutes wait for them while they answer |
| Any response on a connection extended an append, so one that a holder withheld could wait 10 minutes | Requests arrive in order, so the extensions end with the first response to a later one |

A cluster without spare nodes now writes at the speed of its slowest link or disk instead of refusing. A link that cannot deliver one append to each of its holders in 30 s still fails uploads.

`test_upload_waits_for_a_slow_site_that_every_volume_needs` in `tests/test_slow_links.py` failed without the second fix. `admitted_request_waits_as_long_as_other_stripes_progress` tests the first.
The third has only the test of its signal, `monitor_notices_the_response_to_a_later_call`, and was not reproduced.
