# curl cannot stream an authenticated bulk request from a pipe

Open. An independent tester (a model) piped a bulk request into `curl --digest -X POST -T -` for `queryauth`. curl 7.88 exited with 65, "seek callback returned error".

[Binding the nonce to the body](digest-replay.md) caused it. curl asks for its nonce with an empty body, so `check_nonce` answers the real body with `stale=true`, and curl cannot
rewind a pipe to repeat it.

No fix has been attempted: accepting the nonce of an empty body with any body would allow replays of curl's requests with another body again. `--data-binary @-` and `-T FILE` work,
and `docs/waveforms.md` names the former.

`test_curl_streams_a_bulk_request_from_a_pipe` in `tests/waveform/test_known_issues_digest.py` is an expected failure. It also checks the workaround.
