# Some stripes of a killed gateway were never marked

Found by code review. The search for a killed gateway's stripes covered only the volumes that it had open, because a sealed volume does not name its writer. So it missed the volumes that an upload had
already filled, and it was lost if the searching gateway stopped.

From format 17, `cluster` lists each write epoch of an archive volume with its session. The owner removes the row once the epoch is sealed and none of its chunks is pending. The rows of an ended session are searched by any gateway, and
removed afterwards. That costs each gateway one query every 10 s, and one command after it has sealed volumes.

`test_every_stripe_of_a_killed_gateway_is_marked` in `tests/test_orphans.py` shows it. It was an expected failure before the fix.
