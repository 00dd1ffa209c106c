"""The readings in a pack, by docs/formats.md."""

import struct
from collections.abc import Iterator
from io import BytesIO

READING, PACK = 1, 5


def rows_of(entry: bytes) -> Iterator[bytes]:
    """Each reading of a pack as an entry with the pack's signature. Any other entry gives itself."""
    if entry[0] != PACK:
        yield entry
        return
    _, sensor, first, time = struct.unpack_from("<BIQQ", entry)
    groups, number, step, values = BytesIO(entry[23:-64]), first, 0, [0] * 16
    while head := groups.read(2):
        columns = [groups.read(2) for _ in range(head[1])]
        for _ in range(head[0]):
            step += change(groups) if number > first else 0
            time = (time + step) % 2**64
            row = struct.pack("<BIQQB", READING, sensor, number, time, len(columns))
            for place, column in enumerate(columns):
                values[place] = (values[place] + change(groups)) % 2**32
                row += column + struct.pack("<I", values[place])
            yield row + entry[-64:]
            number += 1


def change(groups: BytesIO) -> int:
    digits = groups.read(1)
    while digits[-1] >= 128:
        digits += bytes([ord(groups.read(1))])
    zigzag = sum(digit % 128 << 7 * place for place, digit in enumerate(digits))
    return zigzag >> 1 ^ -(zigzag & 1)
