# A gateway with a wrong clock passed its health checks

An independent tester (a model) set one gateway's clock 20 minutes ahead. It refused every signed request, while `/health` and `/health/read` answered 200, and `ok-to-stop`
approved stopping the only other gateway. `f18e290` does the same. No check compared the gateway's clock with any other.

All three now ask `find_skewed_gateways`. If the clocks that the gateways report with their leases differ by over 15 minutes, the median of the nodes decides which are wrong.
If that would be all of them, none counts as wrong, so wrong clocks on the nodes cannot empty a load balancer's pool. While the gateways agree, it sends no request.

`test_gateway_that_refuses_signatures_for_its_clock_is_not_healthy` fails on `960171f` and passes with the fix.
