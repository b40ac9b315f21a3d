# Repeated writes and the restoration of a key

## Problem

A write that found the same bytes under its key released its own chunks and was acknowledged. Nothing looked at
the key's chunks. A PUT got 200 with 8 holders down, and again when the file was unreadable, and `clast put` and
`clast verify` only compared hashes. Copies and completions probed their holders, which does not find bit rot.

The rejected options below were reasoned about, not built.

## Evidence for P1

| Option | Why not |
|---|---|
| The view, or a probe of each holder | Neither sees bit rot |
| Always adopt the new chunks | A repeated completion and a copy have none, and every repeat would leave a manifest copy behind |
| Read all 48 records | Moves 1.5 times the file between sites for every completion and copy |
| An audit with its proof | A proof has several combinations of full fragments, so it is larger than the two records of an 8 MiB part |
| **An audit without the proof** | Chosen. The holder reads its records and verifies their checksums. The gateway believes it, as it believes the answer to an append |

The price is that a completion makes each holder read its fragments of the upload once. Exempting recent parts would save
that, but would make P1 depend on a clock and on the age of a part.

## Restoring

Writing the records back at their addresses would need no new manifest, and would restore server-side copies too. It cannot
give P1 while holders are down, so degraded chunks get new addresses in a *revision* of the manifest.

- At first the write's own chunks were only a source of bytes, which were cut at the stored boundaries and written again. The guess that this is rare
  was wrong: with one of 60 nodes down, 48 of 60 volumes are degraded, so `clast put` of an unchanged tree wrote most files twice. A revision now takes
  each stripe that the request itself wrote and that has the same geometry and hashes, so the ETag, part sizes and content hash still never change.
- A revision never takes the stripes of a long part, which an abort could release between the check and the reservation. Closing that race needs a new
  logged command. `clast put` avoids the case instead: it asks the gateway to restore a readable file from its stored data, which also saves the upload
  and writes only the degraded stripes. A repeated multipart upload of another client still writes degraded stripes twice.
- The time index cannot be cut again, because it depends on the part boundaries and on the indexer. A revision takes the
  new write's index. The old rows cannot be deleted without the lost index, so they are hidden by `attachment_revision`.
  At first a server-side copy could then not be restored, because no chunk had the hash of its index. It is now indexed again.
- Invalidating manifest caches by broadcast misses a paused gateway, and retrying a failed request misses a download in
  progress. Instead a failed fetch asks the catalog for another address with the same chunk hash. That one fallback covers
  cached manifests, open downloads, time queries and server-side copies.
- Never releasing a superseded chunk is safe, but leaks a whole file for each repeat during an outage, and keeps its volume
  reported as damaged. Reference counts would cost every copy a command in another shard. Instead all shards first refuse
  new references, and are then searched through their index of files by volume.
- A late duplicate of a format 1 insert or of a part releases the chunks that its key does not use. After a revision these
  can be chunks that a copy shares, so superseded chunks are exempt.

## Checks beside other writes

On nine emulated hard disks with 100 reads/s, the median 1 MiB PUT took 68 ms alone, and 118 ms beside a repeated `clast put` of an unchanged 1 GiB tree, in one run.
That is 1.7 times as long, against 12 times in `8d55c92`, and misses the target of 1.5.
