"""The rows of a pack, each of which is written as its change from the one before."""

from collections.abc import Iterator, Sequence
from io import BytesIO
from itertools import groupby

from .errors import require

# A time, and each value's kind, exponent and digits.
Row = tuple[int, Sequence[tuple[int, int, int]]]


def encode(rows: Sequence[Row]) -> bytes:
    data, values, step = bytearray(), [0] * 16, 0
    last: int | None = None
    for columns, found in groupby(rows, lambda row: [it[:2] for it in row[1]]):
        group = list(found)
        data += bytes([len(group), len(columns)])
        data += b"".join(bytes([kind]) + exponent.to_bytes(signed=True) for kind, exponent in columns)
        for time_ms, measurements in group:
            require(0 <= time_ms < 2**64, "a time runs from 0 to 2^64 - 1")
            if last is not None:
                data += _change(time_ms - last - step, 64)
                step = time_ms - last
            last = time_ms
            for place, (_, _, value) in enumerate(measurements):
                require(value == _signed(value, 32), "a value has 32 bits")
                data += _change(value - values[place], 32)
                values[place] = value
    return bytes(data)


def decode(time_ms: int, groups: bytes) -> Iterator[Row]:
    """It takes some forms that `encode` never gives, so encode the rows again and compare."""
    data, values, step, is_first = BytesIO(groups), [0] * 16, 0, True
    while header := data.read(2):
        count, width = header
        require(width <= len(values), "a reading holds 1 to 16 measurements")
        columns = [(_read_byte(data), _signed(_read_byte(data), 8)) for _ in range(width)]
        for _ in range(count):
            step += 0 if is_first else _read_change(data)
            time_ms, is_first = (time_ms + step) % 2**64, False
            values[:width] = [_signed(value + _read_change(data), 32) for value in values[:width]]
            yield time_ms, [(*column, value) for column, value in zip(columns, values, strict=False)]


def _signed(number: int, bits: int) -> int:
    half = 1 << bits - 1
    return (number + half) % (2 * half) - half


def _change(change: int, bits: int) -> bytes:
    change = _signed(change, bits)
    rest, data = change << 1 ^ change >> bits, bytearray()
    while rest >= 0x80:
        data.append(rest & 0x7F | 0x80)
        rest >>= 7
    return bytes([*data, rest])


def _read_change(data: BytesIO) -> int:
    zigzag, shift = 0, 0
    while (byte := _read_byte(data)) >= 0x80:
        zigzag |= (byte & 0x7F) << shift
        shift += 7
    zigzag |= byte << shift
    return zigzag >> 1 ^ -(zigzag & 1)


def _read_byte(data: BytesIO) -> int:
    [byte] = data.read(1)
    return byte
