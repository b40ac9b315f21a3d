# Rate-limited uploads still time out beyond 256 MiB in flight

Open. An independent tester (a model) sent 40 parts of 8 MiB at once with a key that was limited to 256 KiB/s, as four default `aws s3 cp` commands do. Nine got a read timeout
within 110 s. With 30 parts, none did.

The [earlier fix](rate-limit-timed-out-uploads.md) reads a body ahead of the limit and spends the delay in the response. `try_defer_bytes` refuses that beyond `MAX_DEFERRED_BYTES`
of an identity, so the remaining bodies are paced in their sockets, and their clients receive nothing.

No further fix has been attempted. To avoid it, keep less than 256 MiB of a limited identity in flight on each gateway.

`test_limited_uploads_beyond_256_mib_outlast_the_client_timeout` in `tests/test_known_issues_rate.py` is an expected failure. With 30 uploads in place of 40, no client timed out in it.
