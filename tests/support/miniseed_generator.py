"""Generates valid, unusual and damaged miniSEED, most of which libmseed cannot write."""

import json
import math
import struct
from functools import cache
from random import Random

from support.miniseed_extra_headers import generate_extra_headers

# Each blockette's length, and the offset of its time.
OTHER_BLOCKETTES = {
    200: (52, 18),
    201: (60, 18),
    300: (60, 4),
    310: (60, 4),
    320: (64, 4),
    390: (28, 4),
    395: (16, 4),
    400: (16, None),
    405: (6, None),
    500: (200, 8),
    777: (10, None),
}
SAMPLE_WIDTHS = {0: 1, 1: 2, 3: 4, 4: 4, 5: 8, 12: 3, 13: 2, 14: 2, 16: 2, 30: 2, 32: 2}
STEIM1, STEIM2 = 10, 11
UNUSUAL_CODES = [
    b"--",
    b"a",
    b" A",
    b"A\0B",
    b"\0\0",
    b"\xc4",
    b"A\xffB",
    b"\xc3\x84",
    b"\t",
    b"A_",
]
INVALID_RATES = [0.0, -0.0, -20.0, math.nan, math.inf, -math.inf, 1e-42]


def choose_value(rng: Random, usual, unusual_values: list, probability: float = 0.1):
    return rng.choice(unusual_values) if rng.random() < probability else usual


def generate_time(rng: Random) -> list[int]:
    """Return a year, day, hour, minute and second."""
    year = choose_value(rng, rng.randint(1960, 2030), [0, 1677, 1678, 1899, 1900, 2100, 2101, 2261])
    if rng.random() < 0.2:  # A leap second may follow.
        return [year, rng.choice([181, 182, 365, 366]), 23, 59, rng.randint(55, 60)]
    limits = [(1, 366), (0, 23), (0, 59), (0, 60)]
    return [year, *(choose_value(rng, rng.randint(*pair), [pair[1] + 1], 0.01) for pair in limits)]


def generate_steim_frames(rng: Random, sample_count: int) -> bytes:
    """Return frames of 8-bit differences, which Steim-1 and Steim-2 encode alike."""
    differences = rng.randbytes(sample_count)
    last_sample = sum(struct.unpack(f"{sample_count}b", differences)[1:])
    words = struct.pack(">ii", 0, last_sample) + differences
    return b"".join(
        (b"\x15UUU" if start else b"\x01UUU") + words[start : start + 60].ljust(60, b"\0")
        for start in range(0, len(words), 60)
    )


def generate_blockette(rng: Random, order: str) -> tuple[int, bytes]:
    """Return the type of a blockette, and the bytes after the offset of its successor."""
    kind = choose_value(rng, rng.choice([100, 1001]), [2000, *OTHER_BLOCKETTES], 0.4)
    if kind == 100:
        rate = choose_value(rng, 10 ** rng.uniform(-2, 4), INVALID_RATES, 0.3)
        return kind, struct.pack(f"{order}f4x", rate)
    if kind == 1001:
        return kind, rng.randbytes(4)
    if kind == 2000:
        return kind, struct.pack(f"{order}H14x", choose_value(rng, 20, [0, 3, 40, 60_000], 0.5))
    length, time_offset = OTHER_BLOCKETTES[kind]
    blockette = bytearray(rng.choice([b"\0", b" "]) * length)
    if time_offset:
        struct.pack_into(f"{order}HHBBBxH", blockette, time_offset, *generate_time(rng), 0)
    return kind, bytes(blockette[4:])


def generate_version_2(rng: Random, network: bytes, station: bytes) -> bytes:
    order = rng.choice("<>")
    blockettes = [generate_blockette(rng, order) for _ in range(rng.randint(0, 3))]
    data_offset = math.ceil((56 + sum(4 + len(body) for _, body in blockettes)) / 64) * 64
    exponent = rng.randint((data_offset + 63).bit_length(), 11)
    if rng.random() < 0.7:
        declared = choose_value(rng, exponent, [0, 5, 6, exponent - 1, exponent + 1, 30, 31, 255])
        blockettes.insert(rng.randint(0, 3), (1000, bytes([STEIM1, 1, declared, 0])))

    record = rng.choice([b"000001", b"   123", b" " * 6, b"\0" * 6])
    record += bytes([choose_value(rng, rng.choice(b"RDQM"), b"dX", 0.01), rng.choice(b"  \0")])
    record += (station + choose_value(rng, b"", UNUSUAL_CODES)).ljust(5)[:5]
    record += choose_value(rng, rng.choice([b"", b"0", b"00"]), UNUSUAL_CODES).ljust(2)[:2]
    record += choose_value(rng, b"HHZ", [b"", b"H Z", *UNUSUAL_CODES]).ljust(3) + network
    ticks = choose_value(rng, rng.randrange(10_000), [0, 9999, 10_000, 65_535])
    record += struct.pack(f"{order}HHBBBxH", *generate_time(rng), ticks)
    sample_count = rng.randint(0, 52)
    rate = [choose_value(rng, rng.randint(-100, 200), [0, 1, -32_768, 32_767]) for _ in range(2)]
    record += struct.pack(f"{order}Hhh", sample_count, *rate) + rng.randbytes(3)
    correction = rng.choice([0, rng.randint(-100_000, 100_000), rng.randint(-(2**31), 2**31 - 1)])
    blockette_count = choose_value(rng, len(blockettes), [0, 255])
    record += struct.pack(f"{order}BiH", blockette_count, correction, data_offset)

    def encode_link(offset: int) -> bytes:
        length = 1 << exponent
        wrong_offsets = [0, 20, 48, len(record) + 2, len(record) + 4, length - 4, length, 65_535]
        return struct.pack(f"{order}H", choose_value(rng, offset, wrong_offsets, 0.05))

    record += encode_link(48 if blockettes else 0)
    for index, (kind, body) in enumerate(blockettes, 1):
        record += struct.pack(f"{order}H", kind)
        record += encode_link(len(record) + 2 + len(body) if index < len(blockettes) else 0) + body
    record = record.ljust(data_offset, b"\0") + generate_steim_frames(rng, sample_count)
    return record.ljust(1 << exponent, b"\0")


def generate_version_3(rng: Random, network: bytes, station: bytes) -> bytes:
    location = choose_value(
        rng, b"00", [b"", b"LOCATION", b"L" * 43, b"L" * 45, b"L" * 46, *UNUSUAL_CODES]
    )
    channel = choose_value(rng, b"H_H_Z", [b"h_h_z", b"H_H_", b"__", b"H_HH_Z", b"HHZ", b"H_H_Z\0"])
    prefix = choose_value(rng, b"FDSN:", [b"FDSN:A_B:", b"XFDSN:", b""], 0.03)
    identifier = prefix + b"_".join([network, station, location, channel])
    encoding = rng.choice([STEIM1, STEIM2, *SAMPLE_WIDTHS])
    sample_count = choose_value(rng, rng.randint(0, 200), [65_535, 65_536], 0.005)
    if encoding in SAMPLE_WIDTHS:
        # Such bytes are valid in every encoding.
        payload = bytes(rng.choices(range(1, 120), k=sample_count * SAMPLE_WIDTHS[encoding]))
    else:
        payload = generate_steim_frames(rng, sample_count)
    rate = rng.choice([100.0, -10.0, 0.1, rng.choice([-1, 1]) * 10 ** rng.uniform(-2, 4)])
    rate = choose_value(rng, rate, [5e-324, *INVALID_RATES[:-1]])
    resolution = rng.choice([1, 1000, 100_000])
    nanosecond = choose_value(rng, rng.randrange(0, 10**9, resolution), [500, 10**9 - 1, 10**9])
    extra = json.dumps(generate_extra_headers(rng)).encode() if rng.random() < 0.6 else b""
    record = b"MS\x03" + struct.pack("<BIHHBBB", rng.randrange(8), nanosecond, *generate_time(rng))
    record += struct.pack("<BdI4xB", encoding, rate, sample_count, rng.randint(0, 4))
    record += struct.pack("<BHI", len(identifier), len(extra), len(payload))
    return update_crc(record + identifier + extra + payload)


@cache
def compute_crc_remainder(byte: int) -> int:
    for _ in range(8):
        byte = (byte >> 1) ^ (0x82F63B78 * (byte & 1))
    return byte


def update_crc(record: bytes) -> bytes:
    """Set the CRC-32C of a version 3 record."""
    crc = 0xFFFFFFFF
    for byte in record[:28] + bytes(4) + record[32:]:
        crc = compute_crc_remainder((crc ^ byte) & 0xFF) ^ (crc >> 8)
    return record[:28] + struct.pack("<I", crc ^ 0xFFFFFFFF) + record[32:]


def damage_record(rng: Random, record: bytes) -> bytes:
    """Truncate `record`, or flip a bit of its header outside the network code."""
    if rng.random() < 0.2:
        return record[: rng.choice([64, 128, rng.randrange(48, len(record))])]
    is_version_3 = record.startswith(b"MS")
    offsets = range(40) if is_version_3 else [*range(18), *range(20, 80)]
    damaged = bytearray(record)
    damaged[rng.choice(offsets)] ^= 1 << rng.randrange(8)
    return update_crc(bytes(damaged)) if is_version_3 and rng.random() < 0.7 else bytes(damaged)


def generate_file(rng: Random, network: bytes, stations: list[bytes]) -> bytes:
    """Return one record for each of `stations`, with noise records and other bytes among them."""
    pieces = []
    for station in stations:
        while rng.random() < 0.15:
            prefix = rng.choice([b"000002", b"000002V", b"", b"\0" * 6])
            noise = prefix.ljust(rng.choice([128, 256, 512]))
            pieces.append(choose_value(rng, noise, [bytes(192), rng.randbytes(77)], 0.2))
        generate_record = choose_value(rng, generate_version_2, [generate_version_3], 0.3)
        record = generate_record(rng, network, station)
        pieces.append(damage_record(rng, record) if rng.random() < 0.15 else record)
    return b"".join(pieces)
