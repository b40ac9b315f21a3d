# A slow authenticated bulk request was reset

Found by an independent tester (a model). ObsPy's authenticated request of 48,000 lines (3.4 MB) failed with "Broken pipe" at 1 Mbit/s. The anonymous request
passed.

urllib sends the whole body before it reads the 401, and the gateway discarded unread input for only 10 s. A challenge now reads the body first, without buffering it, which it also needs to
[bind its nonce](digest-replay.md).

`test_slow_body_is_received_after_a_digest_challenge` in `tests/test_http_requests.py` failed without the fix.
