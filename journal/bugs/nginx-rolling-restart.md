# A rolling restart of the gateways gave 502 behind nginx

An independent tester (a model) restarted two gateways as documented, and got 10 s of 502 from the shipped nginx configuration although both
were healthy. nginx avoids a server for 10 s after one refused connection, which outlasts a restart, so it had ruled out both.

`max_fails=0` alone would end that, but every second request would then wait 5 s for a gateway whose machine is off. The configuration
now lists each gateway a second time, as a `backup` with `max_fails=0`. nginx still avoids a failed gateway, and tries it again as soon as no other
is left. An installed copy of the file needs the same lines.

`test_rolling_restart_of_the_gateways_fails_no_request` shows it. I saw it fail with 502 on the previous configuration.
