# GF(2^8) kernels and the encoder

Encoding, decoding, recoding, tags and audits all multiply a small matrix by long rows. The targets
were 2x ISA-L's 32+16 encode and 1.2x its 32 x 32 product. A prototype had run up to twice as slowly
on rows exactly 128 KiB apart, which is how the symbols of a chunk lie in memory.

Figures are GB/s of input on one core of a **busy** 8-core Zen 5 machine (load 6 to 26). Variants
ran interleaved in one process, so compare only within a table. *Warm* repeats one chunk; *cold*
cycles through 256 MiB. A plain read loop ran at 60 warm and 23 cold.

## Choosing the loop structure

A throwaway C++ harness compared about 30 variants. 32 inputs to 32 outputs, medians:

| Variant | Warm | Cold |
|---|---|---|
| 16 outputs x 1 vector in registers | 2.9 | 2.2 |
| 8 x 2 | 2.0 | 1.5 |
| 4 x 4 | 3.0 | 3.0 |
| 4 x 4, packing 256 bytes per input into a contiguous buffer | 4.4 | 3.3 |
| ... and prefetching in the first block | 4.9 | 4.2 |
| ... with the prefetches spread over all blocks | 5.3 | 5.7 |
| ... and prefetching the outputs | 6.9 | 6.2 |
| ... and two inputs per three-way XOR | 7.4 | 6.6 |
| Packing 4 KiB per input, no input prefetch | 3.4 | 3.4 |

Coefficients expanded to 32 bits were no faster than byte broadcasts, so the kernel takes a plain
matrix and has no setup step. A separate packing loop had about the same best time as packing inside
the first block (10.3 against 10.6) and a lower median (5.8); it was chosen for being simpler.

Each technique removed by itself from the Rust kernel (dense decode, range of three medians):

| Variant | Warm | Cold |
|---|---|---|
| Everything | 4.4-5.6 | 3.9-4.7 |
| No packing | 3.9-4.8 | 3.3-3.9 |
| No input prefetch | 3.2-3.7 | 3.0-3.5 |
| No output prefetch | 3.8-4.7 | 3.5-4.1 |
| No three-way XOR | 3.8-5.1 | 3.4-4.4 |

## The group structure gains less than expected

It reduces 512 products per byte position to 362, and the guess was a gain of 1.4x. The first
encoder computed the 10 dense rows and then the 6 local rows, in 8 KiB stripes. With GFNI it was
*slower* than 16 dense rows, probably because the second pass has no arithmetic to overlap with its
memory traffic. Other stripe lengths and prefetch distances did not help. The local rows are now
computed inside each tile. Range of three medians, in random order, at load 6:

| 32 + 16 encode | GFNI warm | GFNI cold | AVX2 warm (one run) |
|---|---|---|---|
| 16 dense rows | 13.6-14.4 | 8.5-8.8 | 3.5 |
| Group structure, two passes | 11.2-11.7 | 7.8-8.1 | 3.9 |
| **Group structure, one pass** | 13.2-15.0 | 8.4-8.7 | 4.0 |
| ISA-L 2.32, same layout | 7.8-8.4 | 4.0-4.5 | |
| ISA-L, padded rows | 10.9-11.1 | 3.1-3.4 | |

| 32 x 32 decode | Warm | Cold |
|---|---|---|
| **Clast** | 8.0-8.4 | 6.6-6.9 |
| ISA-L, same layout | 3.9-4.2 | 2.6-2.9 |
| ISA-L, padded rows | 5.6-5.9 | 2.3-2.5 |

Against ISA-L's better layout, decoding is 1.4x warm and 2.4x cold. Encoding is about 2x cold but
**only 1.25x warm**, which misses the target. It reaches the 14 GB/s that the target was expected
to mean, but ISA-L ran faster here than the 7 GB/s measured earlier. The group structure stays
because it gains 14% on AVX2, where arithmetic is the limit.

## Buffers and builds

- Encoding into new allocations ran at 1.9 against 13.9 with `BufferPool`, the largest single gain.
  Recycled buffers are initialized memory, so the pool needs no `unsafe`.
- Debug assertions and overflow checks slowed encoding and tags about fourfold, so the dev profile
  disables them for this crate.
- GFNI, AVX2 and portable kernels passed the bitwise oracle natively. NEON passed under qemu-user
  (Rust 1.94); its speed is unmeasured, and it has no prefetch.
- Not tried: non-temporal stores, huge pages, and 256-bit GFNI for CPUs without AVX-512.
