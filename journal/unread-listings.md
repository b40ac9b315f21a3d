# Unread listings were outside every memory budget

Found by an independent tester (a model), with 700 anonymous clients that did not read a page of 3 MB. The gateway kept each page until its client timed out.

Listings and DeleteObjects now share a budget of 128 MiB, of which one key may hold 75%. A request reserves 1.5 KiB for each entry that it asks for, and waits up to 5 s for that. Its encoded response is then charged with its
actual length until it has been sent. Excess gets `SlowDown`. So one key can run 65 listings of full pages at once on a gateway.

`test_unread_listings_stay_within_the_documented_memory` in `tests/test_http_requests.py` shows it. It was an expected failure before the fix.
