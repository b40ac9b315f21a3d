# A recovery discarded intact slot files

Found by the simulation (`--kinds LostGroups`, once in 5,651 schedules). With two of nine holders absent and no survivor, a recovery reported a volume and its
eight keys as unreadable, although seven files were intact.

A missing slot always got its unit row back if that was in its group's span. After a repair had given a neighbour a conflicting row, no draw could be certified, so the
recovery took the rows for those of different times, and dropped files until a matrix passed. Half of the draws now use no unit row.

Test: `rows_of_a_certified_matrix_are_completed_although_a_unit_row_has_changed_its_slot`, which was seen to fail without the fix.
