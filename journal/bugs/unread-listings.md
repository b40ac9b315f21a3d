# Unread listings were outside every memory budget

Found by an independent tester (a model), with 700 anonymous clients that did not read a page of 3 MB. The gateway kept each page until its client timed out.

Listings and DeleteObjects now share a budget of 128 MiB, of which one key may hold 75%. A request reserves 1.5 KiB for each entry that it asks for, and waits up to 5 s for that. Its encoded response is then charged with its
actual length until it has been sent. Excess gets `SlowDown`. So one key can run 65 listings of full pages at once on a gateway.

`test_unread_listings_stay_within_the_documented_memory` in `tests/test_http_requests.py` shows it. It was an expected failure before the fix.

## Refused pages were encoded first

That test then failed once in CI, with a growth of 257 MiB against 256. A page was charged its actual length only after it had been encoded, so each refused one still allocated 6 MB.
The length is now measured and charged first, which costs a second pass of the serializer. `escaped_page_is_refused_before_it_is_encoded` in `listing_budget.rs` shows it, and I saw it fail without the fix.

An independent tester (a model) then showed the same for carriage returns, which are escaped after the serializer. Those are now counted too; I did not run that half of the test without its fix.

The growth fell from 188 to 255 MiB (4 runs) to 152 to 205 MiB (64 runs, each on 8 cores of a loaded 32-core machine). All but about 130 MiB of it is free memory, which the allocator returns within about 15 s.
The client test keeps its bound, and now also requires that the unread pages fit in the key's share.
