# Waiting requests erased a new relay

An independent tester (a model) cut the link between a busy gateway and a leader. Requests failed for 7 to 13 s instead of waiting about 4 s for a relay.

Each request abandons its direct call when a relay has been found, and then dropped the cached route if that named the same leader. So it dropped the relay, and a new search of 3 s began. A request now drops only the route that it has used.

The test is `a_failed_direct_call_does_not_drop_the_relay_that_has_replaced_it`, which failed without the fix.
