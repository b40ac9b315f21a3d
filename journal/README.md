# Journal

Each entry records one design decision: the problem, the options with their measurements, and what failed. An entry describes the code of its day;
[docs/](../docs) describes the present. [bugs/](bugs) has the cause and the fix of single bugs, by symptom.

## Coding

- [GF(2^8) kernels and the encoder](kernels.md)
- [The grid code](grid-code.md)
- [A layout for each volume](grid-volumes.md)
- [The exact certifier](certifier.md)
- [Homomorphic tags and folded audits](tags.md)
- [The geometry and encoding of stripes](stripe-geometry.md)
- [The churn simulator, and a second look at the proofs](simulator.md)

## Storage nodes and disks

- [Slot files: ordered appends and recovery without a scan](slot-files.md)
- [A queue for each disk](disk-queues.md)
- [Disk identities](disk-identities.md)
- [Probing disks](disk-probes.md)
- [The evidence for each deletion on a node](node-deletions.md)
- [Second starts and signals](second-start.md)
- [What a real device reads](real-devices.md)

## Network and security

- [The transport](transport.md)
- [Long links](long-links.md)
- [Slow connections, and the limit above 500 reads/s](slow-connections.md)
- [Uploads overflow a site's link](upload-pacing.md)
- [Revocation, voting rights and key rotation](security.md)
- [Only members may change a group](group-authorization.md)

## Consensus

- [First bootstrap](bootstrap.md)
- [Rejoin and cold start](rejoin-and-cold-start.md)
- [Voters in a maintenance window](voters-in-maintenance.md)
- [Copying a replica](replica-copies.md)
- [The memory of a leader](leader-memory.md)
- [Damaged replicas](replica-damage.md)
- [A poisoned store with intact files](poisoned-store.md)
- [Hung and full metadata disks](metadata-disk.md)
- [Many nodes and wide Raft groups](node-scale.md)

## Metadata

- [Metadata state machines](metadata-machines.md)
- [Ten years of metadata](metadata-scale.md)
- [Publishing a key after its manifest copy](publication.md)
- [Manifest copies that share a chunk](backfill.md)
- [Accounting without slowing reads](accounting.md)
- [Bucket quotas](quotas.md)
- [Format activation](format-activation.md)

## Writes

- [Write path: failures, memory and write-once keys](write-path.md)
- [Write speed](write-speed.md)
- [Writing stripes](stripe-writes.md)
- [Stripes for multipart uploads](staging.md)
- [Short parts that arrive together share a stripe](part-groups.md)
- [The CPU time of uploads](upload-cpu.md)
- [Active volumes](active-volumes.md)
- [Repeated writes and the restoration of a key](repeated-writes.md)

## Reads

- [The read path](read-path.md)
- [Where a read's CPU time goes](read-speed.md)
- [The CPU time of a read with stripes and disk queues](read-cpu.md)
- [The tail of the outage run](read-tail.md)
- [Reading runs, and surviving overload](run-reads.md)
- [Recoded reads](recoded-reads.md)
- [Popular files saturate single disks](popular-files.md)
- [One cache for all gateways](shared-cache.md)
- [Reading from the site that has the bytes](site-reads.md)
- [The Python package and its block sizes](python-package.md)
- [CPU time against its limit](cpu-roofline.md)
- [The passes over each byte of a read](read-passes.md)
- [The disk cache](disk-cache.md)
- [Overload and slow clients](overload.md)
- [One fair queue](fair-queue.md)

## S3

- [The S3 front end: what s3s leaves to us](s3-front-end.md)
- [Error documents, refused completions and tags](s3-client-compatibility.md)
- [Query parameters that stand for headers](presigned-parameters.md)

## Waveforms

- [The time index](time-index.md)
- [Time queries over long links](time-queries.md)
- [Stated time ranges](stated-time-ranges.md)
- [Trimming records to the window](trimming.md)
- [Agreement with libmseed](libmseed-agreement.md)
- [Which buckets the FDSN services serve](served-buckets.md)
- [Withdrawal, supersession and past answers](corrections.md)
- [Corrections in S3 reads](correction-notices.md)
- [Availability and wide searches at ten years](availability-trees.md)
- [A minute of 1,000 stations from cold disks](cold-minute.md)
- [Manifests from followers](follower-reads.md)
- [A change that is published late counts for `asof` from its reservation](late-publication-backdates-change.md)

## Failure detection, repair and membership

- [Failure detection: committed votes, and leases counted in renewals](failure-detection.md)
- [Repair: chains, fencing and failure handling](repair.md)
- [The last hop drives a recode chain](recode-chain.md)
- [The cost of repair](repair-speed.md)
- [Repair yields to reads](repair-pacing.md)
- [Repair without a pacer](repair-concurrency.md)
- [Repair around an undecodable range](undecodable-ranges.md)
- [Membership: moves, rate limits and retirement](membership.md)
- [Draining one disk](disk-drains.md)
- [Deciding whether a node may stop](stop-check.md)
- [Placement and repair on the grid](grid-repair.md)
- [Nodes admit repair streams](repair-admission.md)
- [Where a transfer's time goes](repair-latency.md)
- [One health table, and writes around slow holders](health-table.md)
- [One rule for hedges](hedge-rule.md)

## Integrity and the release of space

- [Integrity: blame, quarantine and the scrub](integrity.md)
- [Scrubbing a node, a volume or a prefix](scrub-targets.md)
- [Unknown redundancy, and losses that stay](unknown-and-lost.md)
- [Releasing space in a store that never deletes](space-release.md)
- [Marks instead of automatic releases](unreferenced-marks.md)
- [The evidence behind each destructive call of maintenance](evidence-for-destruction.md)

## Disaster recovery

- [Disaster recovery](disaster-recovery.md)
- [Checkpoints: a shard is recovered in time for its own files](checkpoints.md)
- [Which history may touch a slot file](cluster-histories.md)
- [Metadata that is older than the slot files](old-metadata.md)
- [Volumes that stay unreconciled](unreconciled-volumes.md)
- [A finalization destroys nothing](finalization-destroys-nothing.md)
- [What cannot be ruled out is refused](refusing-what-cannot-be-ruled-out.md)

## Structure and operation

- [The layout of the gateway](gateway-layout.md)
- [One implementation of each mechanism](shared-mechanisms.md)
- [Status, metrics and the status page](monitoring.md)
- [Memory that grows with the number of files](memory-per-file.md)

## Benchmarks

- [The testbed](testbed.md)
- [The baseline](baseline.md)
- [What the grid and the depth each gain and cost](layout-and-depth.md)
- [Figures with 48 slots](figures-with-48-slots.md)
- [The main job at full size](full-size.md)
- [The main job on many machines](many-machines.md)
- [The real load on several machines](several-machines.md)
- [The main job during a rolling restart and ten losses](main-job-under-faults.md)
- [The time of every command](command-timings.md)

## Testing

- [The test loop](test-loop.md)
- [The fault harness](fault-harness.md)
- [Aimed faults in the harness](aimed-faults.md)
- [Five more kinds of fault in the harness](five-more-harness-faults.md)
- [The deterministic simulation](deterministic-simulation.md)
- [Fuzzing the parsers](fuzzing.md)
- [Intermittent test failures](intermittent-failures.md)
- [Suspected bugs that needed no fix](disproved-leads.md)
- [Review for the release](release-review.md)
