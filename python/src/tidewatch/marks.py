"""The leaves of the log that no sensor signs. A seal alone vouches for them."""

import struct
from dataclasses import dataclass, field
from typing import NamedTuple, Self

from .entry import Entry, LogTime
from .errors import decoding, require

_ORDER, _MARK, _FIRST_SKIPPED = 3, 4, 128
_AUTHORITY, _LEDGER = 2**20, 2**20 + 1
_START = struct.Struct("<BIQQB")
_WHOLE_ORDER = struct.Struct("<BIQQB32s36sH48s")
_MARK_BODY = struct.Struct("<BQQ32s32s32s")


@dataclass(frozen=True)
class Opaque:
    """An order of the authority, or a kind that is reserved. It takes up an index, and holds no reading."""

    data: bytes = field(repr=False)

    def __bytes__(self) -> bytes:
        return self.data


@dataclass(frozen=True)
class Mark(Opaque):
    """What the nodes add at the end of a round. It dates every entry since the mark at `previous`."""

    round: int
    time: LogTime | None
    is_closing: bool
    previous: int | None
    dated: int
    roster: bytes
    state: bytes
    nonces: bytes


class Order(NamedTuple):
    """The authority's word that an epoch ends, and which roster comes next."""

    epoch: int
    roster: bytes
    text_summary: bytes
    holders: int
    signature: bytes

    @classmethod
    def from_hex(cls, text: str) -> Self:
        with decoding("order"):
            kind, _, epoch, _, _, *body = _WHOLE_ORDER.unpack(bytes(leaf_from_hex(text)))
        require(kind == _ORDER, "the entry is no order")
        return cls(epoch, *body)


Leaf = Entry | Opaque


def leaf_from_hex(text: str) -> Leaf:
    """Any leaf of the log. One of an unknown kind that may hide readings is `Invalid`."""
    with decoding("entry"):
        data = bytes.fromhex(text)
        kind, writer, number, time, length = _START.unpack_from(data)
        if kind not in (_ORDER, _MARK) and kind < _FIRST_SKIPPED:
            return Entry.from_hex(text)
        require(writer == (_AUTHORITY if kind == _ORDER else _LEDGER), "malformed entry: its writer is wrong")
        require(1 <= number < 2**63, "numbers run from 1 to 2^63 - 1")
        require(63 <= length == len(data) - _START.size <= 160, "malformed entry: its length is wrong")
        require(kind != _ORDER or time == 0, "malformed entry: an order has no time")
        if kind != _MARK:
            return Opaque(data)
        flags, previous, dated, *hashes = _MARK_BODY.unpack_from(data, _START.size)
        logged = LogTime.from_bits(time)
        before = None if previous == 2**64 - 1 else previous
        return Mark(data, number, logged, bool(flags & 1), before, dated, *hashes)
