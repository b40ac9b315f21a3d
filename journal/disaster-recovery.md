# Disaster recovery

## The problem

A group that has lost 12 of its 23 voters never elects a leader again. Forcing a new membership on a survivor is easy.
The difficulty is everything that the lost history has already done: it issued numbers, acknowledged files, replaced
slots and released ranges that the survivor may know nothing about, and its voters may not be dead after all.

The options below were compared by reasoning, except where a test result is given.

## Fencing the old voters

| Option | Result |
|---|---|
| A higher term alone | An old voter would be enlisted with its own state, which has applied entries that the new log lacks. Twelve old voters also need no one else for a quorum |
| An unsigned epoch in every report | Any storage node could stop all metadata with one large number |
| A fence signed with the gateway key, carried by every inspection | Chosen. Any process can pass it on, and it costs nothing until the first recovery |

The recovery epoch is also the high half of the term. "The most advanced log" then needs no special case when a second
recovery meets replicas from before and after the first.

## Keeping the restored group closed

The command that closes the group is appended to the survivor's log together with the new membership. Proposing it
afterwards would leave an interval in which a shard answers "not found". The check is in the one function that
dispatches requests, and a request type has to opt out, so commands that are added later are refused by default.

## Numbers

The first plan took the highest generation and volume ID on any node. That misses nodes that are down, and commands that
a paused gateway still holds. Each recovery epoch has its own range instead.

## The length of a volume

| Rule | Fault |
|---|---|
| The shortest file | One old disk or one lying node discards acknowledged files |
| The longest file | An uncommitted tail on a few holders becomes a range that can never be repaired |
| The last offset at which audited records have full rank | Chosen. It may keep an uncommitted tail, which nothing refers to |

The highest generation of a slot may be a half-finished transfer, so files are ranked by what they prove. Rows of missing
slots are unknown when the table lacks the volume, but they need not be known: any row that certifies will do.

## Wrong guesses

- A survivor is not merely behind. Its last entries may be ones that the lost history overwrote, so it can hold the
  loser of a race for a key. A manifest copy therefore replaces a manifest that has none.
- A write can be inserted into the old shard, and store its copy after the scan has passed. Ending all gateway sessions
  before the scan closes this without a clock.
- Gateways first restarted inside their process. Requests in flight then waited on the cancelled tasks of the old
  instance, and two tests stalled for about 50 s each. Gateways now `exec` themselves.
- The first version ignored empty slot files. A write that failed during the outage left one record on 3 of 9 holders
  of an empty volume, which was then reported as lost. An empty file is evidence that nothing was committed.
- A lost rotation of the tag key looked like a lost setting. It would have put records of two keys in one volume, whose
  audits then fail on honest nodes. The rotation is now restored from the audited records.
- A leader does not show that its group has a quorum: it outlives the quorum by one lease.
- The reverse failed too. Discovery accepted a leader only with a recent acknowledgement from a quorum, and an idle group
  of one voter has none. Small clusters enlisted voters within the 2 s lease; 66 nodes on an overloaded 8-core machine
  did not, and the restored leader was never found again. A sole voter is now its own quorum.

## Changes that withdraw something

A survivor that is behind undid revocations of access keys, and a rebuilt shard served excluded files again.

| Option | Verdict |
|---|---|
| Record each change in a volume | Chosen for exclusions: an optional field of the manifest copy, so old nodes need no new chunk kind. Rejected for keys: a revocation must work while writes are unavailable |
| Revoke every key of the survivor | Safe, but 300 groups would need new secrets although almost no key was affected |
| Stop until the operator has listed the keys | Ingest and the administrator wait too, and the documented `--apply` fails |
| Suspend every key and anonymous grant | Chosen for keys. A suspended key is also marked as revoked, so an older gateway refuses it |

## Releases in the lost history

The test for the above repeated four writes, and recovery then reported three ranges as lost. Their chunks had been
released after the survivor's state. A release changes neither the length nor the write epoch of a slot file, so
reconciliation had trusted those files. With only `cluster` lost, it would have left ranges that no repair can restore.

| Option | Verdict |
|---|---|
| Ask nodes for their holes with `SEEK_HOLE` | Cheap, but a record shorter than two disk blocks may leave none |
| Mark the slot header before a release | Exact and cheap, but a new slot format |
| Audit one slot of each volume, as a shard rebuild does | Chosen: exact, and free when a shard is lost too. Otherwise it reads 1/48 of all bytes, hence `--skip-release-scan` |
