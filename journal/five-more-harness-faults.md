# Five more kinds of fault in the harness

Independent testers (models) had found bugs with faults that the harness lacked. It now has `FailedSiteLink`, `PermissionError`, `DescriptorShortage`, `LateMounts` and `PartialBackup`. A new kind changes
every draw, so only seeds from 10,000 on use them by default.

To check that they can fail, each ran alone on f18e290: `PermissionError`, `LateMounts` and `PartialBackup` failed 3 of 3 schedules. `DescriptorShortage` passed 3 of 3, probably because that build had no
fault switch to make its Raft stores flush; schedules with it now use small memtables. `FailedSiteLink` needs a fault switch too, so neither of the two has been seen to fail. On b56c975, 39 of 40 passed, and
the other found [a bug](bugs/preview-before-restart-checks.md).

Two relaxed checks are restored: a recovery within the tolerance may report no range, and slots must be whole before `release-unreferenced` runs. With them, 59 of 60 schedules of only disasters passed on b56c975;
the other found [an unrelated bug](bugs/released-chunk-of-absent-copy.md). The harness still scrubs after a release that a recovery missed, which happened once in those 60, and now counts it.
