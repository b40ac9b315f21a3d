# A new connection truncated a download at the connection limit

Found by an independent tester (a model), in the new replacement of idle connections. A request ended when hyper had taken its last frame, not when it had written it. The connection then counted as
idle, and was aborted 3 s after a new one replaced it, so a slow download lost its last 0.1 to 0.2 MB.

A replaced connection is now aborted only if it never had a request. Any other is shut down gracefully, which sends the rest. The cost: one that stalls in a later header keeps its socket until the client timeout.

Test: `replaced_connection_is_aborted_only_if_it_has_sent_no_response`, which replaces an assertion of the old behaviour. It was not run without the fix.
