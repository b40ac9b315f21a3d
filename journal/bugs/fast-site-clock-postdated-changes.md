# A gateway and a leader with the same fast clock postdated later changes

An independent tester (a model) gave one site's nodes and its gateway a clock that was a day ahead, and sent that gateway one query with a past `asof`. After the clocks were
corrected, uploads to the shards that the site had led were dated a day ahead, and `asof` at the present omitted them.

The [earlier fix](asof-query-postdated-changes.md) compared the gateway's clock with each leader separately, and raised that group's final time to the present of those two clocks.

`finalize_time` now checks every leader before it changes any group, and goes no further than the slowest of all their clocks. It sends no additional request. If the gateway and the leaders of
all groups share a wrong clock, nothing can notice it.

`test_fast_clock_of_a_gateway_and_a_leader_postdates_no_later_change` fails on `960171f` and passes with the fix.
