# The geometry and encoding of stripes

## Problem

A chunk was 4 MiB of a file, so a 4 MiB read sought on 32 disks. Interleaving D chunks turns it into 32 / D runs. Three
questions were open: the shape of a stripe that is not full, the source of the rotation, and the encoding. The figures here are
arithmetic, not measurements.

## Short stripes

Example: a file of 50,000,000 bytes in the default profile, which is 11.92 chunks.

| Option | Cost |
|---|---|
| Keep 128 KiB blocks and pad to whole chunks | 2 MiB of padding per file on average, 4% of this file |
| Interleave the whole chunks, and store the rest as a plain chunk | A twelfth of this file still takes 32 seeks per read |
| **Shrink the blocks of the last stripe** | Under 2 KiB of padding per chunk. The last stripe is hashed twice, and its runs are not aligned with 4 MiB reads |

The last option also gives all chunks of a stripe one length, so a run is a range of equal records.

## Rotation

It is stored, so the rule can change. The index of the stripe would put the headers of all files on the same slot. A random value
would give equal uploads different chunk hashes, and reads find cached and replacement chunks by hash. The writer therefore hashes
the first 4 KiB of the stripe.

## Encoding

A separate `geometries` field would be ignored by a 0.2.0 decoder, which only the MAC would then stop from returning verified bytes
in the wrong order. Instead `chunks` changes from a byte string to a map when any stripe is interleaved, and such a decoder fails.
In memory, `StripeList` offers file offsets only for stripes, so the compiler found every use of a chunk as a range of its file.

## Restoration

A restored stripe keeps its geometry, whatever the current setting and the stripes of the new upload. Adopting the upload's stripes
would save a write, but server-side copies and cached manifests find replacements by chunk hash, and would stay unreadable.

## Fragment files

A record does not know its stripe. A separate description file would be lost by `recode`, and `decode` would then write interleaved
bytes without an error. The geometry is therefore in the header of each fragment file.
