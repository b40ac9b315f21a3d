"""What libmseed reads from a file, with the deliberate differences of docs/miniseed.md."""

import re
import struct
from collections.abc import Callable, Iterator
from contextlib import suppress
from itertools import pairwise

from pymseed import MiniSEEDError, MS3Record
from pymseed.clib import clibmseed, ffi

TIME_OF_DAY = rb"[\0-\x17][\0-\x3b][\0-\x3c]"
HEADER_START = re.compile(
    rb"(?=([0-9 \0]{6}[RDQM][ \0].{16}|MS\x03.{9})%b.{21})" % TIME_OF_DAY, re.S
)
NOISE_RECORD = re.compile(rb"\d{6}[VAST ][ *]|[ \0]{6} {42}")
# libmseed finds the end of a record without blockette 1000 only at a version 2 header.
END_MARKER = b"000000D ".ljust(64, b"\0")


def get_codes(record: MS3Record) -> tuple[str, ...]:
    """Return the codes of `record` as they are spelled in a query. Raises `ValueError`."""
    identifier = ffi.string(record._msr.sid)  # `sourceid` fails for invalid UTF-8.
    if record.formatversion == 3:
        buffers = [ffi.new("char[]", 64) for _ in range(4)]  # `sourceid2nslc` cuts long codes.
        arguments = [argument for buffer in buffers for argument in (buffer, len(buffer))]
        if clibmseed.ms_sid2nslc_n(identifier, *arguments) != 0:
            raise ValueError(f"{identifier} has no FDSN codes")
        codes = [ffi.string(buffer).decode(errors="replace") for buffer in buffers]
    else:
        # An identifier cannot express a code with "_" or ":", or a channel with a NUL.
        codes = [
            clean_code(record.record[start:end]) for start, end in [(18, 20), (8, 13), (13, 15)]
        ]
        assert identifier.startswith(f"FDSN:{'_'.join(codes)}_".encode())
        codes.append(record.record[15:18].partition(b"\0")[0].decode(errors="replace"))
    codes = [code.encode().upper().decode().replace(" ", "") for code in codes]
    return tuple(re.sub(r"[\0-\x1f\x7f-\xa0]", "\ufffd", code) for code in codes)


def clean_code(field: bytes) -> str:
    output = ffi.new("char[]", len(field) + 1)
    clibmseed.ms_strncpclean(output, field, len(field))
    return ffi.string(output).decode()


def parse_record(data: bytes, **options) -> MS3Record | None:
    try:
        record = MS3Record.parse(data, **options)
    except MiniSEEDError:
        return None
    # Before libmseed 3.5.5, some invalid fractions of a second overflow into the valid range.
    return None if record.formatversion == 2 and record.starttime % 1000 else record


def parse_isolated_record(piece: bytes, is_last: bool) -> MS3Record | None:
    """Parse the bytes from one header to the next, or to the end of the file."""
    record = parse_record(piece)
    if record is not None or piece.startswith(b"MS"):
        return record
    for length in (1 << bit for bit in range(7, 17) if NOISE_RECORD.match(piece, 1 << bit)):
        record = parse_record(piece[:length] + END_MARKER)
        if record is not None and record.reclen == length and record.datalength > 0:
            return record
    record = None if is_last and len(piece).bit_count() > 1 else parse_record(piece + END_MARKER)
    return record if record is not None and record.reclen <= len(piece) else None


def list_records(data: bytes, is_served: Callable[[MS3Record], bool]) -> Iterator[MS3Record]:
    """Yield the records that have samples and FDSN codes.

    libmseed does not detect a truncated record that other bytes follow, and Clast mostly does.
    `is_served` decides only for such a record, and for those that it overlaps.
    """
    starts = [match.start() for match in HEADER_START.finditer(data)] + [len(data)]
    position = damage_end = 0
    for index, (start, end) in enumerate(pairwise(starts)):
        if start < position:
            continue
        record = parse_isolated_record(data[start:end], end == len(data))
        is_optional = record is None or start < damage_end
        if record is None:
            pieces = [data[start:later_end] for later_end in starts[index + 2 : index + 5]]
            candidates = [parse_isolated_record(piece, False) for piece in pieces]
            served = (found for found in candidates if found is not None and is_served(found))
            record = next(served, parse_record(data[start:]))
        elif end == len(data) and record.encoding < 0:
            is_optional |= not has_intact_samples(record)
        if record is None and data.startswith(b"MS", start):
            length = 40 + sum(struct.unpack_from("<BHI", data, start + 33))
            damage_end = max(damage_end, start + length * (start + length <= len(data)))
        if record is None or (is_optional and not is_served(record)):
            if record is not None and record.samplecnt == 0:
                damage_end = max(damage_end, start + record.reclen)
            continue
        position = start + record.reclen
        with suppress(ValueError):
            if record.samplecnt > 0 and get_codes(record):
                yield record


def has_intact_samples(record: MS3Record) -> bool:
    """Return whether the last Steim sample of a record without blockette 1000 is as it declares."""
    decoded = parse_record(record.record + END_MARKER, unpack_data=True)
    if decoded is None or decoded.numsamples == 0:
        return False
    offset = record.reclen - record.datalength + 8
    return struct.unpack_from(">i", record.record, offset)[0] == decoded.datasamples[-1]


def convert_header(record: MS3Record) -> MS3Record | None:
    """Return the version 2 header that libmseed writes for `record`, if it can write one."""
    source, output = MS3Record.parse(record.record), ffi.new("char[]", 4096)
    source.reclen = len(output)
    # libmseed adds a timing quality of 0 for some rates, and cannot write all others.
    source.samprate = 1
    if clibmseed.msr3_pack_header2(source._msr, output, len(output), 0) < 0:
        return None
    return MS3Record.parse(bytes(ffi.buffer(output)))
