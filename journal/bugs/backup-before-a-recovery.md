# A backup from before a recovery made intact files invalid

Found by an independent tester (a model). A recovery from slot files had shortened a volume by its released end, and a key was written there. After the restore of an earlier backup,
every holder found its file shorter than the old table required, and no longer listed it. The recovery reported the volume as unreadable, and `volume finalize` made that permanent.

A node now skips the restart check of a file whose write epoch belongs to a later recovery than its table knows. The recovery audits such a file, because it differs from the entry.
This has no cost.

Test: `test_backup_that_precedes_a_recovery_loses_no_key`. It fails with the unfixed program.
