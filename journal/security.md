# Revocation, voting rights and key rotation

These options were compared by reasoning about failures, not by benchmarks.

## Key revocation against reads during a metadata outage

Gateways authorize from their local view, so a gateway that was cut off honoured a revoked key forever.

| Option | Bound on a revocation | Reads without the `cluster` group |
|---|---|---|
| A linearizable read per request | None needed | Stop at once; the leader takes 5,000 reads/s |
| The local view alone | Unbounded | Continue |
| Stop when the gateway's lease is due, after about 10 s | 10 s | Stop during a slow election or cold start |
| The local view for 15 minutes after a linearizable read (chosen) | 15 minutes | Continue for 15 minutes |

Keys cannot change or delete files, and a cut-off gateway cannot commit a write, so the exposure is 15 minutes of reads.
The age counts from the start of the last linearizable read. A long poll does not count, because a deposed leader can
answer it.

A limit on every key would lock the operator out of `cluster recover` and the status page in exactly the outage that
needs them. Monitor keys and the key in the gateway's own configuration are exempt, for requests without file data.

## The right to vote

`may_vote` was a node's own setting, so any node could send AppendEntries or answer discovery as a leader. Checking the
sender against the Raft membership does not work: a new leader may be unknown to a lagging follower, and a node without
a replica has no membership. The right is now in the certificate. Servers check it before decoding a request, and
clients discard the replica state that a non-voter reports. As a consequence, the seed that creates the cluster must be
the smallest *voting* one.

Voters can still lie about metadata. The scope and expiry of a key are the associated data of its encrypted secret, and
anonymous access is a MAC instead of a flag, so a lie can restore an old grant but not invent one. Preventing that too
needs state on gateways or Byzantine consensus.

## Certificate revocation

| Option | Problem |
|---|---|
| Short-lived certificates | The CA key must be online, and an outage of the renewal service stops the archive |
| X.509 CRLs in rustls | Checked at the handshake only, while busy connections never close; needs a record of all serial numbers; two copies of the authority produce conflicting lists |
| A list of names in the `cluster` group, or signed by gateways | A voter, or a stolen gateway bundle, can revoke everyone permanently |
| CA-signed "name, up to this serial number" (chosen) | The command needs the authority file, and its clock must not run backwards |

Serial numbers are times of issue. The statements merge by maximum, so delivery needs no order. Gateways push them,
because 3,000 polling nodes would load the leader while there is nothing to revoke.

## Tag key rotation

An audit folds up to 1,024 records into one proof, and the fold verifies under one key only. A key per record would
fragment proofs, so a volume keeps one key and rotation retires the open volumes. The verifier takes the key ID from the
record, and the `cluster` group supplies only a lower bound. The bound stops a downgrade to a leaked key, and a recovery
that forgets a rotation does not turn honest holders into forgers.

The first design derived every tag key from the master secret. That makes rotation useless in the likeliest case, a
stolen gateway bundle. Random keys stored in the `cluster` group would be lost with it, and would be encrypted under the
stolen secret. Later secret generations therefore derive from the CA key, which no gateway has, and the one backup of
the authority file stays complete.

## The admin endpoint

The first rule exempted loopback *clients*. A reverse proxy on the gateway's machine, or a DNS-rebinding page in the
operator's browser, is such a client. The exemption now needs a loopback listen address and a loopback `Host` header.
