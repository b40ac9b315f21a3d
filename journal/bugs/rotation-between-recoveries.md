# A restored rotation invalidated the volumes of an earlier recovery

Found by an independent tester (a model). One recovery lost a rotation of the tag key, so later volumes used the old key. The next recovery, without their holders, dated the rotation
from the earlier volume. Their records then counted as forged: their keys never returned, and an honest holder was quarantined.

A recovery now restores a lost rotation only from a volume of the epoch just before its own. Any older volume with such a key is left unreconciled, and a gateway repeats the rotation for new
volumes, as it already did when the later volumes were reachable. The cost is one more scan of those volumes, and that the older key stays valid for them.

Test: `test_volume_between_two_recoveries_keeps_its_tag_key`. It fails with the unfixed program.
