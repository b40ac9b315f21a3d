# `put --supersede` failed for a file with a lost time index

Found by an independent tester (a model). After a volume had lost too many slots, the command neither restored an unchanged file nor stored a changed one. Any lost version blocked its key.

It took each version's corrections from the index report, which reads the index's directory first. It now asks for `only=corrections`, which needs the catalog alone. A gateway of an earlier
release ignores that parameter, and answers as before. The fix costs nothing.

`test_put_supersede_restores_or_replaces_a_file_with_a_lost_index` in `tests/test_salvage.py` failed without the fix.
