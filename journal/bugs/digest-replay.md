# A recorded FDSN digest worked with another POST body

Found by code review. For 5 minutes, whoever had recorded one authenticated bulk request could query any private station of that key.

Neither urllib, which ObsPy uses, nor requests supports `qop=auth-int`, so their digests never cover the body. A list of used digests would have to be shared by all gateways. Instead, the MAC in the nonce of a POST now covers the
SHA-256 of its body, and the digest covers the nonce. A correct digest with the nonce of another body gets a new challenge with `stale=true`, which a replay cannot answer.

urllib needs no further request. requests reuses a nonce and curl asks for one with an empty body, so their digests are [claimed in the catalog](piped-digest-request.md). Gateways bind nonces from
format 17, because earlier ones would refuse them. The same request can still be replayed for 5 minutes.

`test_digest_is_refused_with_another_body` in `tests/test_http_requests.py` shows it. It was an expected failure before the fix.
