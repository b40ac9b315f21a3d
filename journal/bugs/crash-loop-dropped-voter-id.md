# A voter in a crash loop forgot its committed ID

Found by code review. A replica gets a new ID at each restart, and recorded only the last 32. After 32 restarts without a promotion, it no longer had the ID under which it is a voter.
A cold start then took its disk for a wiped one, which can leave too few voters with data to start the group. No commit was at risk.

The replica now also keeps every ID that the memberships in its log list. That costs one summary of the log per restart, from the 33rd on.

`voter_in_a_crash_loop_keeps_its_committed_id` shows it, and was seen to fail without the fix.
