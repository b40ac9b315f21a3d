# A stalled station response never ended

Found by code review. The station proxy timed out only until the upstream's headers arrived. If the body then stalled, the request kept one of the 64 permits for as long as its client waited.

The body now fails after 110 s without data, which closes the client's connection before the end of the response. Time that the client spends reading does not count.

`stalled_upstream_body_fails_and_frees_its_permit` shows it, and was seen to fail without the timeout.
