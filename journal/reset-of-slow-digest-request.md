# A slow authenticated bulk request is reset

Found by an independent tester (a model). ObsPy's authenticated request of 48,000 lines (3.4 MB) failed with "Broken pipe" at 1 Mbit/s. The anonymous request
passed.

The cause, as read from the code: urllib sends the whole body before it reads the 401, and `discard_input` closes the connection after `LINGER_TIMEOUT` (10 s),
regardless of progress.

The bug is open. `test_slow_body_is_received_after_a_digest_challenge` in `tests/test_known_issues_clients.py` shows it, and is expected to fail.
