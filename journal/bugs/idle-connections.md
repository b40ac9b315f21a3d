# One client's idle connections excluded all others

Found by code review. `max_connections` was one semaphore, so a client that kept that many idle connections made every other one get 503.

At the limit, a new connection now replaces an idle one of the address that has the most, if its own address has fewer. A fixed share per address was rejected, because behind a proxy all clients
have one address. A connection with a request in progress is never replaced. One that is still sending the buffered end of its last response [finishes it](replacement-truncated-download.md).

`test_idle_connections_of_one_address_leave_room_for_another` in `tests/test_http_requests.py` shows it. It was an expected failure before the fix.
