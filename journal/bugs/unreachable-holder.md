# One unreachable holder failed a gateway's writes indefinitely

An independent tester (a model) cut the link between one gateway and one node. Copies, completions and repeated writes of that node's files got 503
for as long as the cut lasted. The other gateways reached the node, so it stayed up, and a holder that is up and silent made the check *unknown*.
That rule exists so that busy disks cause no rewrites.

A busy node still answers probes and reports its overload. A write now stores a chunk again if a holder has answered no probe for 5 s, or has sent no
response at all to a check within 25 s, which covers a path that passes only short packets. Neither is reported as damage, and `clast verify` still
gives no verdict. The cost is a rewrite of the affected stripes, as with a holder that is down, and up to one probe a second to each holder that a
check has awaited for a second.

The previous test required the 503. It is now `a_silent_holder_that_is_up_is_not_reported_as_damage_and_fails_no_write`, which keeps its checks of the
inspection and requires the writes to succeed. No test covers the 25 s case. The previous test showed the 503 without the fix, by requiring it.
