# A recovery without a loss left gateways that refused every new key

Two simulated schedules ended with "the metadata may be from a backup" for good, although no backup was restored. In both, a recovery left a volume with at most 3 of 9 active slots and no data that a key needs.

| Schedule | How the volume lost its slots |
|---|---|
| A stale survivor | All records of the volume were released, and the lost history had repaired five slots. Files without a record prove no row, so the recovery did not adopt them. A sixth holder was absent |
| Seven absent holders | The recovery adopted an uncommitted tail from two files. The seven returned with shorter files, and were marked as lost. The end of the reconciliation also ended the operator's acceptance |

So few files do not [rule out a tail](../refusing-what-cannot-be-ruled-out.md), and a suspected volume is not repaired, so nothing ended the refusal.

A restore stops every voter, so a gateway already exempted a tail whose files were opened after most voters had started. It asked only the files with a tail. It now asks every file of the volume, because only a writer and a
recovery open one, and both have examined the tail. A volume that was unreconciled when a gateway started also stays exempt in that process, since a lost history can only precede it.

| Rejected | Reason |
|---|---|
| The reconciler finalizes such a volume | Its space, and the marked ranges of all earlier volumes, would never be freed |
| A shorter file counts as a witness | Nodes do not list lost files, so it needs a change of the protocol. It would not help the first schedule |

A cold start before the repair of such a volume still needs `volume finalize`. The two schedules were those of an earlier build, and were traced but not repeated with the fix.
`test_volume_that_was_opened_since_the_voters_started_causes_no_refusal` fails without the first change. The second has no test of its own.
