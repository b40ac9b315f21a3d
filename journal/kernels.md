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

## Second design: inputs stay in registers

The sections above describe the first kernel, which kept *outputs* in registers. Loops of single
instructions gave the roofline at 3.14 GHz: 6.3 multiplications and 12.5 XORs of 64 bytes per
nanosecond. That is 35 GB/s for the 362 products of an encode, 25 for tags and 12.5 for a dense decode.
Streaming 4 MiB in and 2 MiB out ran at 55 warm and 21 cold. So the first encoder was at 40% of either
limit, and the guess was that its 48 concurrent streams were the cause.

A throwaway C++ harness compared about 40 variants. The host shares each core with other work, which halves
a median at random, so these are the best of 96 calls:

| Encode | Warm | Cold |
|---|---|---|
| 10 outputs x 2 vectors in registers, no packing | 17.2 | 11.9 |
| ... packing the next strip between the products | 19.3 | 13.7 |
| One group's inputs in registers, sums of a 2 KiB strip in a scratch buffer | 24.3 | 7.4 |
| ... prefetching with the loads of the inputs (1 KiB strips) | 18.2 | 10.4 |
| ... **prefetching between the rows** | 23.0 | 15.1 |
| ... with the sums in the page-aligned outputs (1 KiB strips) | 16.1 | 12.2 |

In Rust, as best warm / median cold of nine alternating runs of `cargo bench` (three for tags):

| | First kernel | 2 KiB strips | **1 KiB strips, padded sums** |
|---|---|---|---|
| Encode, GFNI | 20.1 / 6.2 | 25.6 / 10.8 | 25.4 / 10.1 |
| Dense decode, GFNI | 10.5 / 4.2 | 10.1 / 5.5 | 10.4 / 6.6 |
| Tags, GFNI | 17.8 / 8.0 | 22.0 / 16.0 | The same code |
| Encode, AVX2 | 5.5 / 3.1 | 5.8 / 4.4 | 5.8 / 4.4 |
| Dense decode, AVX2 | 2.3 / 1.7 | 2.1 / 1.4 | **2.0 / 1.6** |
| Tags, AVX2 | 4.6 / 2.8 | **4.0** / 3.0 | The same code |

The two AVX2 figures in bold are losses. Padding the sums changed nothing by itself. Tags first fell
from 15.7 to 12.2, because their rows are only 256 bytes long and each pass prepared its pointers anew;
`Compression` prepares them once.

### What did not help

| Attempt | Result |
|---|---|
| Winograd's inner product, which replaces one multiplication in two by two XORs, on 1, 2 or 3 of a pass's pairs | 25.4, 22.8 and 23.0 against 25.6, even without its correction terms |
| AVX2 with 3 inputs x 2 vectors, 6 x 4 (kept), or 6 x 8 | Encode 5.3, 5.6 and 4.6 |
| AVX2 updating two rows for each load of an operand, unrolled or not | 5.3 and 5.2 against 5.3; tags 3.1 and 2.5 against 4.0 |

AVX2 needs two shuffles and two XORs for each product. Those alone allow 7.9 GB/s for an encode, of
which the kernel reaches 73%. Three ideas were only counted, not built. Karatsuba over GF(16) saves a
quarter of the shuffles, but the changes of basis cost as much for 10 outputs. One level of Strassen
saves an eighth before its additions. Sparser rows, or weights from a subfield, would weaken the code
beyond the 10 certified losses.
