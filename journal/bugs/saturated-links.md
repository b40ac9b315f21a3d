# Saturated links aborted transfers that were progressing

An independent tester (a model) started 24 downloads over links of 100 Mbit/s per site. Two or three completed, and the others were aborted. A fetch had 10 s,
however many bytes were arriving, and its runs were discarded at the end. The congestion delay also stopped at 2 s, so that every older request was hedged, which added
to the queues. Uploads had failed at 30 Mbit/s with the fixed timeouts of an append and a stripe.

These timeouts now measure silence. A fetch continues while a holder that owes it a response has sent any bytes in the last 10 s, an append while its holder has
acknowledged another in the last 30 s, and a stripe while the gateway has committed another in the last 50 s. A request that has no first bytes after 40 s gets
`SlowDown`, and a single fetch or append ends after 10 minutes. The congestion delay follows longer queues.

The cost is that a holder which answers other requests but withholds one can now delay a read that cannot do without it for longer than 10 s.

`a_download_over_slow_links_outlasts_the_fetch_timeout` shows it for reads. It needs a new fault rule, so I did not run it without the fix. The tester's case now gives 22 complete downloads and two `SlowDown`.
Uploads needed [further fixes](slow-link-uploads.md).
