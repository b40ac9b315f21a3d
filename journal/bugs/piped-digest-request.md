# curl could not stream an authenticated bulk request from a pipe

An independent tester (a model) piped a bulk request into `curl --digest -X POST -T -` for `queryauth`. curl 7.88 exited with 65, "seek callback returned error". By their reading, a client
that reuses a nonce and ignores `stale=true` failed too.

[Binding the nonce to the body](digest-replay.md) caused it. curl asks for its nonce with an empty body, so the real body got `stale=true`, and curl cannot rewind a pipe.

A digest whose nonce is reused, or is not from a request with a body, now works with any body, but only once. The gateway claims it in a catalog shard before it reads the body. A list in one
gateway would not do, because the client's request and a replay may reach different ones. A claim is deleted by a later one after an hour. The nonce now ends with its body's hash, so that it can be verified without that body.

The cost is one Raft write for such a POST, and format 18. ObsPy's requests need none. If the claim fails, the client gets `stale=true` as before, and an eavesdropper can use that
digest once after the shard returns, within its 5 minutes.

`test_curl_streams_a_bulk_request_from_a_pipe` and `test_nonce_serves_other_bodies_but_no_digest_does` in `tests/waveform/test_digest.py` failed without the fix.
