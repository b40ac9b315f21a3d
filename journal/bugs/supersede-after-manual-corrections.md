# `put --supersede` mishandled two manual corrections

An independent tester (a model) found both in the change that made the command [follow recorded versions](versions-inferred-from-key-names.md), before its release.

- An unchanged file hid a successor that the user had later given to an older version, because every sibling counted as an interrupted run. The order of that version's
  history now decides. `test_unchanged_file_keeps_a_later_successor_of_an_old_version` was seen to fail without the fix.
- A successor named `KEY#20250314` made the command probe every lower number. It now skips such a gap.
  `test_successor_with_a_large_number_causes_no_search_of_all_lower_ones` did not end without the fix.
