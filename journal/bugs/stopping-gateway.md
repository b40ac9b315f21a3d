# `ok-to-stop` counted a gateway that was shutting down

An independent tester (a model) sent SIGTERM to a gateway with a slow download. It closed its ports, and `ok-to-stop` approved the stop of the only other gateway.

The check took a lease renewal as proof of service, but a stopping gateway renews for up to 30 s, because its writes need their volumes. It now commits
`AnnounceGatewayStop` at the signal, and the check leaves such sessions out. That needs format 16, and costs one command for each shutdown.

The test is `a_gateway_that_is_shutting_down_does_not_let_the_last_one_stop`, which failed without the fix.
