# systemd restarted a removed node forever

Found by code review. A removed node exited with status 1, so its unit started it again every 5 s. It now exits with status 3, which the unit does not restart. An installed unit needs the new `RestartPreventExitStatus` line.

`test_removed_node_exits_with_the_status_that_its_unit_does_not_restart` in `tests/test_daemons.py` shows it. It was seen to fail on the unfixed program.
