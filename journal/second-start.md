# Second starts and signals

## Problem

A gateway registered, which ends the previous session of its name, and only then bound its ports. Starting a running gateway
again therefore ended both processes. The code showed that an outdated bundle did the same, and that a node with a running
node's certificate and an empty directory marked all of that node's slots as lost.

## Order of a gateway's start

Listening first would have been the smallest change, but a load balancer's connections would then hang, instead of being
refused, while the gateway waits for its cluster. Binding without listening does not exclude a simultaneous start, because of
`SO_REUSEADDR`. So the gateway tests its addresses, waits for the cluster, checks its bundle, listens, and registers last.

The view is now loaded before the registration, and a recovery in between would invalidate it. Loading it twice would double
the largest cost of every start. A recovery skips session numbers, so the gateway loads it again only after such a gap.

## The same name on other ports

Until now the later process took over. That made a replaced machine take its name back at its next boot. Gateways have no RPC
listener, so the only sign of life is a renewal of the lease. Watching for one takes 4 s, which every restart after a crash would
pay. A locked file beside `peer_cache` records the session: whoever gets the lock knows that this session has ended, and starts at
once. A refusal needs two renewals, because systemd does not restart after it and one renewal may have been in flight.

A node can be asked directly, at its registered address. That must happen before the Raft host starts, whose first message
makes peers send the running node's traffic to the new address. The check gives up when the cluster has no leader, because an
election may need this node.

## Signals

systemd.service(5) counts exit status 0, SIGHUP, SIGINT, SIGTERM and SIGPIPE as clean, and `Restart=on-failure` restarts after none
of them. Handling SIGHUP alone would have left a stray SIGTERM, so the units use `Restart=always`, and `clast nodes` follows
the same rule.

Surviving a hangup means writing to a closed terminal. `eprintln!` panics then, and tracing-subscriber calls it by default to
report a failed write, so both are avoided.
