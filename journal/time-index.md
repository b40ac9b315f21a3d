# The time index

Researchers ask for channels and times. The index must include every acknowledged upload, stay below 0.1% of the data,
cost ingest at most 5%, and answer in time that follows the answer. Every timing here is from an 8-core machine at a
load average of 70 to 130. Options without a number were rejected by reasoning and not built.

## Where the index lives

| Option | Verdict |
|---|---|
| An indexer that follows uploads | A query would have to know what is not yet indexed, and wait or fail |
| Rows sharded by channel | One shard per query, but a transaction across Raft groups for each upload |
| Rows in the manifest's shard, by the same command | Chosen: atomic, but a query reads every shard |

The catalog first offered a plain range scan of rows. Wildcards would have cost a round trip per channel, so the shard
now does the seeking. Rows sort by codes, then the power of 4 above their duration, then start. A fixed maximum duration
would silently miss longer files, and a row per day would let one wrong date create thousands of rows.

Storing a chunk takes 48 fsyncs and a commit, which is too much for the index of each 8 MiB part. An index of up to 4 KiB
is therefore inline in the part or manifest. A larger one is stored while the body's last chunks are in flight.

## Parts that split records

The scanner resumes at any byte offset after damage, so a part can be indexed as if it were a file. The completion reads
back only the skipped bytes around each boundary, and nothing if the parts are aligned with the records. Keeping those
bytes in the part record would avoid the read, but records can have 1 MiB, so the read would remain as a second path.

Two mistakes:

- Boundaries between two parts without records were skipped as "not miniSEED". The property test failed on its first
  seed, where one record covered several small parts.
- The first completion held the indices of all parts. With 9,000 channels in each of 240 parts, that is an estimated
  1 GB. Parts are now merged as they are loaded.

## Cost of indexing

`MSEED_FILE=FILE cargo test --bench indexer`, 200 MB of 512-byte records, wall time, best of 5, with overflow checks:

| Content | SipHash, s/GB | foldhash, s/GB | Attachment |
|---|---|---|---|
| 3 channels in sequence | 0.22 | 0.23 | 0.018% |
| 3 channels alternating | 0.40 | 0.30 | 0.028% |
| 9,000 channels alternating | 1.60 | 1.66 | 2.7% |
| Random bytes | 0.12 | 0.14 | None stored |

`benchmarks/waveforms.py ingest --size 200000000`, CPU seconds per GB of the whole cluster, three uploads each:

| Content | Before the index | With it, and with other changes to the write path |
|---|---|---|
| 3 channels in sequence | 13.8 to 15.3 | 16.5 to 23.1 |
| 9,000 channels alternating | 14.2 to 15.5 | 34.7 to 39.4 |
| Random bytes | 15.9 to 27.9 | 16.6 to 17.8 |

The indexer alone is about 2% of ingest. The second table cannot confirm 5%: the old build, which ignores content, ranged
from 13.8 to 27.9 with the load. It does show that 9,000 alternating channels miss the target by far. Such a file needs
an entry per record, and each part stores a directory of all channels in a chunk, which the completion reads again.

## Windows

docs/waveforms.md has the figures: 3.3 times the rate of portable-fdsnws-dataselect on the busy machine, against a target
of 10, and less than its rate on one connection. Each query waits for a leadership confirmation in every shard, which
concurrent queries share. Caching rows would remove that wait, but could omit an upload that another gateway has just
acknowledged.

The other server answered 204 for the last hour of each channel, because it reads mseedindex's `latest=>1` flag as a byte
offset. The benchmark removes the flag from its database. mseedindex had not finished two 2 GB files when that run's time
limit ended, hence the 200 MB files.

## Differences from libmseed

libmseed shortens a record that contains a leap second. Clast keeps the nominal end, so that a window in the record's last
second still selects it when the recorder ignored the leap second.

## The comparison on a quieter machine

The first comparison, at a load average above 100, gave 294 windows/s against 88. On 8 cores of a
larger VM it gave 2,827 against 115 for the other server's best setting. Most of that ratio comes
from using all cores: CPU per window differs by a factor of 5.
