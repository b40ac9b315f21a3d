# `scrub --wait` succeeded without auditing a slot

Found by code review. `clast scrub --wait --node NAME` exited with 0 while that node was down, and only its text said that slots were not audited.

The report now has `is_target_skipped`, and `--wait` fails if the request selects records and every one of its slots was skipped. A scrub that skips only some slots still succeeds, as the manual says.

`test_wait_fails_if_no_slot_was_audited` shows it, and was seen to fail without the fix.
