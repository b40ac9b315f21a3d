# One fast clock aborted other gateways' uploads

An independent tester (a model) ran one idle gateway 10 minutes ahead, with an `upload_expiry` of 2 minutes. It aborted uploads that had just received a part. The retirement
of nodes trusted one clock too.

From format 16 each gateway reports its clock with its lease, and both decisions use the earliest clock of the live gateways. That also protects the parts that a slow
gateway has dated. Waiting for the whole expiry on a monotonic clock was rejected, because weekly restarts would postpone it forever.

The cost: a slow clock postpones expiry and retirement by its error.

A fast gateway still trusted itself while it was the only live one. Before either decision it now also reads the clocks of 21 nodes, and uses their median if that is earlier.

`the_earliest_time_is_that_of_the_slowest_live_gateway` tests the shared clock. `test_fast_clock_of_the_only_gateway_expires_no_upload_early` was seen to fail without the nodes' clocks.
