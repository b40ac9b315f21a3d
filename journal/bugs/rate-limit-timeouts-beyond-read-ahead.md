# Rate-limited uploads timed out beyond 256 MiB in flight

An independent tester (a model) sent 40 parts of 8 MiB at once with a key that was limited to 256 KiB/s, as four default `aws s3 cp` commands do. Nine got a read timeout.

The [earlier fix](rate-limit-timed-out-uploads.md) reads a body ahead of the limit and spends the delay in the response. It did so for at most 256 MiB of an identity, to restrain clients that ignore
response bodies. The other bodies were paced in their sockets, and their clients received nothing.

That bound now counts only the bytes whose client has left. Any number of waiting clients are read ahead of, and none of their responses ends early.
`test_only_abandoned_responses_end_the_read_ahead` shows both halves. I saw the first fail without the fix.

The cost: a client can be ahead of its limit by 16 MiB for each open connection, plus the 256 MiB. After more than 256 MiB have been abandoned, new uploads can time out until the limit has allowed the excess.

That lead is open, and `test_client_that_ignores_response_bodies_keeps_its_limit` is expected to fail. I see no way to remove it without refusing requests, because a client whose body is in the socket buffers must receive something before its timeout:

| What the gateway could send | Why not |
|---|---|
| The status 200 before it has stored the body | A client that ignores the response body would take a failed upload for a success |
| Interim responses, or the headers byte by byte | hyper's server has no interface for either, and a proxy forwards headers only when they are complete |
| 503 `SlowDown` | The limit promises to refuse nothing, and clients give up after a few attempts |
