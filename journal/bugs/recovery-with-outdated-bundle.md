# A recovery with an outdated bundle reported intact volumes as lost

An independent tester (a model) rotated the tag key to a new secret, lost all metadata, and issued the gateway's bundle again without
`--secret-generation`. Every audit of the newer volumes failed, and the command advised `--accept-data-loss`. After that their keys got 404
and accepted other bytes.

An audit does not tell an unknown key from a forgery. The recovery now compares its bundle with the recorded key, and asks the holders of
each volume that the table lacks for the key of their first record. It stops, whatever its options, and names the generation. Such a claim
cannot be verified, so it counts only if more nodes make it than the profile tolerates. The cost is one more listing, and one survey and one
record for each of those files.

If all but that many holders of every newer volume are down during the recovery, it cannot tell. A gateway with the old bundle then
ignored their files when they returned, without a message. It now makes the same comparison for a volume of which more files than the tolerance fail their
audit, and commits the lost rotation. That stops every gateway that lacks the secret, with the message that names it, so the cost is an outage until the
bundles are issued again. A notice alone was rejected, because the absent keys would keep accepting other bytes.

`test_recovery_with_an_outdated_bundle_stops` and `test_gateway_with_an_outdated_bundle_stops_when_newer_volumes_return` failed without their fixes.
