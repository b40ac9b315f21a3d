# Homomorphic tags and folded audits

Tags must be linear over GF(2^8), so that nodes can recode them, and every written byte is tagged.
The security arguments are in the headers of `clast-codec/src/tag.rs` and `audit.rs`. Figures are
GB/s on one core of a busy 8-core machine, as ranges of medians; *cold* inputs come from memory.

## The hash

The initial design multiplies 64-byte rows by a 16-row key, then applies a 16 x 1,024 key. With
64-byte rows each broadcast key byte serves one product, while the kernel is fastest with four. The
first stage therefore has 256-byte rows, and an added stage reduces its output to 1,024 bytes. That
costs 3% more products and changes the forgery bound from 2 to 3 times 2^-128. The two-stage form
was not timed. GHASH and Poly1305 are not linear over this field.

| Change | Before | After |
|---|---|---|
| Prefetch the next 16 KiB block instead of 512 bytes ahead (cold) | 4.5-5.0 | 5.4-6.1 |
| Three-way XOR (cold) | 4.7-5.5 | 5.4-6.1 |
| Skip the zero rows of a short payload (1,000-byte chunk, with debug checks) | 147 us | 86 us |

At lower load, tagging runs at 13.5-13.9 warm and 8.5-9.2 cold, and at 3.0 with AVX2; BLAKE3 runs at
about 7 warm. That is short of a plain read (23 cold), because a 16-byte tag takes 16 products per
byte. A Toeplitz key with Karatsuba multiplication would take fewer; it was not tried.

## Differing lengths

Folding records of different lengths needs a hash that ignores trailing zeros. Alone, that would let
a node append zeros to a valid payload. The payload length is therefore an input of the masks, and
safety does not depend on what the caller puts in the context. The zero row is refused too, because
a zero payload and tag satisfy it in every context.

## Folding

| Change | Before | After |
|---|---|---|
| 8 records per kernel call instead of 1 | 4.0 | 19.9 |
| 32 instead of 8 | 19.9 | 23.7 |
| Folds aligned to 64 bytes (8 per call, at higher load) | 8.6-9.0 | 10.3-11.2 |

The known-answer test for hashes, tags and proofs takes its values from a separate NumPy
implementation of the construction, not from the Rust code.
