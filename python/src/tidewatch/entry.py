"""What a sensor signs, and its bytes."""

import struct
from bisect import bisect
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from datetime import UTC, datetime
from decimal import Decimal
from enum import IntEnum
from typing import NamedTuple, Self

from . import rows
from .errors import decoding, require

_READING, _GAP, _PACK, _SHEET = 1, 2, 5, 6
_START = struct.Struct("<BIQQ")
_MEASUREMENT = struct.Struct("<Bbi")
_PLACE = struct.Struct("<BHH")
_SIGNATURE_BYTES = 64
_GROUPS_BYTES_MAX = 95


class Kind(IntEnum):
    """The kinds that have names. Any code from 0 to 255 may be logged."""

    LEVEL = 1  # m
    RAIN = 2  # mm since the previous reading
    FLOW = 3  # m3/s
    BATTERY = 4  # V
    TEMPERATURE = 5  # Cel
    VELOCITY = 6  # m/s


class Measurement(NamedTuple):
    """value × 10^exponent, in the kind's unit."""

    kind: int
    exponent: int
    value: int

    @classmethod
    def of(cls, kind: int, quantity: str | int | Decimal) -> Self:
        """Keeps the digits as written: "1.250" is 1250 × 10^-3."""
        with decoding("quantity"):
            # Any arithmetic would round to the precision that the caller has set.
            sign, digits, exponent = Decimal(quantity).as_tuple()
            return cls(kind, int(exponent), int(Decimal((sign, digits, 0))))

    @property
    def quantity(self) -> Decimal:
        return Decimal(f"{self.value}e{self.exponent}")


# An import's word that it is one, which is signed in the place of a last measurement.
_IMPORT = Measurement(0, -128, int.from_bytes(b"IMPT", "little"))


class LogTime(NamedTuple):
    """A time that the nodes agree on. When their clocks are set back, the era rises, so it never falls."""

    era: int
    seconds: int  # since 1970

    @classmethod
    def from_bits(cls, bits: int) -> Self | None:
        return cls(*divmod(bits, 2**48)) if bits else None

    @property
    def utc(self) -> datetime:
        return datetime.fromtimestamp(self.seconds, UTC)


@dataclass(frozen=True)
class Reading:
    """What a sensor measured at one moment. An import is an old record, and tells nothing of the present."""

    sensor: int
    number: int
    time_ms: int
    measurements: tuple[Measurement, ...]
    is_import: bool = False

    def __post_init__(self) -> None:
        object.__setattr__(self, "measurements", tuple(self.measurements))
        require(1 <= self.number < 2**63, "numbers run from 1 to 2^63 - 1")
        require(1 <= len(self.signed_values) <= 16, "a reading holds 1 to 16 measurements, and an import 15")

    @property
    def signed_values(self) -> tuple[Measurement, ...]:
        """The measurements, and then an import's word that it is one."""
        return (*self.measurements, _IMPORT) if self.is_import else self.measurements

    @property
    def first(self) -> int:
        return self.number

    @property
    def last(self) -> int:
        return self.number

    def __bytes__(self) -> bytes:
        with decoding("reading"):
            start = _START.pack(_READING, self.sensor, self.number, self.time_ms)
            values = [_MEASUREMENT.pack(*measurement) for measurement in self.signed_values]
            return b"".join([start, bytes([len(values)]), *values])


@dataclass(frozen=True)
class Gap:
    """A sensor's word that its numbers from `first` to `last` are lost for good."""

    sensor: int
    first: int
    last: int

    def __post_init__(self) -> None:
        require(
            1 <= self.first <= self.last < min(2**63, self.first + 2**20), "a gap covers 1 to 2^20 numbers"
        )

    def __bytes__(self) -> bytes:
        with decoding("gap"):
            return _START.pack(_GAP, self.sensor, self.first, self.last)


@dataclass(frozen=True)
class Pack:
    """Readings that follow each other, under one signature."""

    READINGS_MAX = 46

    readings: tuple[Reading, ...]
    _groups: bytes = field(init=False, repr=False, compare=False)

    def __post_init__(self) -> None:
        object.__setattr__(self, "_groups", _groups(self.readings))
        require(len(self.readings) >= 2, "a pack holds at least two readings")
        require(len(self._groups) <= _GROUPS_BYTES_MAX, "a pack has at most 182 bytes")
        numbered = enumerate(self.readings, self.first)
        is_run = all((it.sensor, it.number) == (self.sensor, number) for number, it in numbered)
        require(is_run, "a pack's readings follow each other")

    @staticmethod
    def room_for(readings: Sequence[Reading]) -> int:
        """How many of the first readings fit."""
        counts = range(1, len(readings) + 1)
        return bisect(counts, _GROUPS_BYTES_MAX, key=lambda count: len(_groups(readings[:count])))

    @property
    def sensor(self) -> int:
        return self.readings[0].sensor

    @property
    def first(self) -> int:
        return self.readings[0].number

    @property
    def last(self) -> int:
        return self.readings[-1].number

    def __bytes__(self) -> bytes:
        with decoding("pack"):
            start = _START.pack(_PACK, self.sensor, self.first, self.readings[0].time_ms)
        return start + bytes([1 + len(self._groups) + _SIGNATURE_BYTES, len(self.readings)]) + self._groups


@dataclass(frozen=True)
class Sheet:
    """Part of an officer's statement, which is the JSON in the `data` of all `count` of them."""

    sensor: int
    number: int
    time_ms: int
    place: int
    count: int
    data: bytes

    def __post_init__(self) -> None:
        require(1 <= self.number < 2**63, "numbers run from 1 to 2^63 - 1")
        require(1 <= len(self.data) <= 92, "a sheet holds 1 to 92 bytes")

    @property
    def first(self) -> int:
        return self.number

    @property
    def last(self) -> int:
        return self.number

    def __bytes__(self) -> bytes:
        with decoding("sheet"):
            start = _START.pack(_SHEET, self.sensor, self.number, self.time_ms)
            length = _PLACE.size - 1 + len(self.data) + _SIGNATURE_BYTES
            return start + _PLACE.pack(length, self.place, self.count) + self.data


Payload = Reading | Gap | Pack | Sheet


def key_number(payload: Payload) -> int:
    """Once the log has this number, it holds the payload or never will."""
    return payload.last if isinstance(payload, Gap) else payload.first


def _groups(readings: Sequence[Reading]) -> bytes:
    with decoding("pack"):
        return rows.encode([(it.time_ms, it.signed_values) for it in readings])


def _payload(body: bytes) -> Payload:
    tag, sensor, first, second = _START.unpack_from(body)
    if tag == _GAP:
        return Gap(sensor, first, second)
    if tag == _SHEET:
        _, place, count = _PLACE.unpack_from(body, _START.size)
        return Sheet(sensor, first, second, place, count, body[_START.size + _PLACE.size :])
    if tag == _PACK:
        require(len(body) <= _START.size + 2 + _GROUPS_BYTES_MAX, "a pack has at most 182 bytes")
        numbered = enumerate(rows.decode(second, body[_START.size + 2 :]), first)
        return Pack(tuple(_reading(sensor, number, *row) for number, row in numbered))
    return _reading(sensor, first, second, _MEASUREMENT.iter_unpack(body[_START.size + 1 :]))


def _reading(sensor: int, number: int, time_ms: int, values: Iterable[tuple[int, ...]]) -> Reading:
    signed = tuple(map(Measurement._make, values))
    is_import = signed[-1:] == (_IMPORT,)
    return Reading(sensor, number, time_ms, signed[:-1] if is_import else signed, is_import)


@dataclass(frozen=True)
class Entry:
    """A well-formed payload and a signature, which may yet be false.

    `Client.follow` sets `logged` to its log time, if it has one.
    """

    payload: Payload
    signature: bytes
    logged: LogTime | None = field(default=None, compare=False)

    @classmethod
    def from_hex(cls, text: str) -> Self:
        with decoding("entry"):
            data = bytes.fromhex(text)
            body, signature = data[:-_SIGNATURE_BYTES], data[-_SIGNATURE_BYTES:]
            payload = _payload(body)
        # A payload has one encoding, so this checks the tag, the count and the length at once.
        require(bytes(payload) == body, "malformed entry: its tag or length is wrong")
        return cls(payload, signature)

    def __bytes__(self) -> bytes:
        return bytes(self.signed) + self.signature

    @property
    def signed(self) -> Payload:
        """What the signature covers."""
        return self.payload

    def includes(self, other: "Entry") -> bool:
        """Whether it says all that another entry does, alone or in a pack."""
        own = [row.payload for _, row in self.unpack(0)]
        return all(row.payload in own for _, row in other.unpack(0))

    def unpack(self, index: int) -> "list[tuple[float, Entry]]":
        """Itself at its index, or each reading of a pack, with its row as two decimals of that index."""
        if not isinstance(self.payload, Pack):
            return [(index, self)]
        return [
            ((100 * index + row) / 100, _Packed(reading, self.signature, self.logged, pack=self.payload))
            for row, reading in enumerate(self.payload.readings, 1)
        ]


@dataclass(frozen=True, kw_only=True)
class _Packed(Entry):
    """One reading of a pack, whose bytes are those of the whole."""

    pack: Pack = field(repr=False)

    @property
    def signed(self) -> Payload:
        return self.pack
