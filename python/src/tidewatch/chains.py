"""The hash chains by which histories and light followers know that they have all of a sensor's entries."""

import hashlib
import struct
from typing import NamedTuple, Self

from .entry import Entry, LogTime
from .errors import decoding, require

PLACE = struct.Struct("<QQ")
STATE = struct.Struct("<QQ32s32s")


class State(NamedTuple):
    """A sensor's last number, that entry's index, and its chains. The default is that of no entries."""

    last: int = 0
    at: int = 0
    chain: bytes = bytes(32)
    payload_chain: bytes = bytes(32)

    def after(self, sensor: int, indices: range, index: int, entry: Entry) -> Self:
        """The state after what a node gives as the sensor's next entry among these indices."""
        is_in_place = entry.payload.sensor == sensor and self.at < index and index in indices
        require(is_in_place, "an entry is out of place")
        with decoding("entry"):
            place, payload = PLACE.pack(index, time_bits(entry.logged)), bytes(entry.payload)
        chain = hashlib.sha256(b"\x03" + self.chain + place + payload).digest()
        payload_chain = hashlib.sha256(b"\x02" + self.payload_chain + payload).digest()
        return type(self)(entry.payload.last, index, chain, payload_chain)

    def __bytes__(self) -> bytes:
        return STATE.pack(*self)


def time_bits(time: LogTime | None) -> int:
    return time.era << 48 | time.seconds if time else 0
