"""What a sensor signs, and its bytes."""

import struct
from dataclasses import dataclass, field
from datetime import UTC, datetime
from decimal import Decimal
from enum import IntEnum
from typing import NamedTuple, Self

from .errors import decoding, require

_READING, _GAP = 1, 2
_START = struct.Struct("<BIQQ")
_MEASUREMENT = struct.Struct("<Bbi")
_SIGNATURE_BYTES = 64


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
            number = Decimal(quantity)
            exponent = int(number.as_tuple().exponent)
            return cls(kind, exponent, int(number.scaleb(-exponent)))

    @property
    def quantity(self) -> Decimal:
        return Decimal(self.value).scaleb(self.exponent)


class LogTime(NamedTuple):
    """A time that the nodes agree on. When their clocks are set back, the era rises, so it never falls."""

    era: int
    seconds: int  # since 1970

    @property
    def utc(self) -> datetime:
        return datetime.fromtimestamp(self.seconds, UTC)


@dataclass(frozen=True)
class Reading:
    """What a sensor measured at one moment."""

    sensor: int
    number: int
    time_ms: int
    measurements: tuple[Measurement, ...]

    def __post_init__(self) -> None:
        object.__setattr__(self, "measurements", tuple(self.measurements))
        require(1 <= self.number < 2**63, "numbers run from 1 to 2^63 - 1")
        require(1 <= len(self.measurements) <= 16, "a reading holds 1 to 16 measurements")

    @property
    def first(self) -> int:
        return self.number

    @property
    def last(self) -> int:
        return self.number

    def __bytes__(self) -> bytes:
        with decoding("reading"):
            start = _START.pack(_READING, self.sensor, self.number, self.time_ms)
            values = [_MEASUREMENT.pack(*measurement) for measurement in self.measurements]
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
class Entry:
    """A well-formed payload and a signature, which may yet be false.

    `Client.follow` sets `logged` to its log time, if it has one.
    """

    payload: Reading | Gap
    signature: bytes
    logged: LogTime | None = field(default=None, compare=False)

    @classmethod
    def from_hex(cls, text: str) -> Self:
        with decoding("entry"):
            data = bytes.fromhex(text)
            body, signature = data[:-_SIGNATURE_BYTES], data[-_SIGNATURE_BYTES:]
            tag, sensor, first, second = _START.unpack_from(body)
            values = tuple(map(Measurement._make, _MEASUREMENT.iter_unpack(body[_START.size + 1 :])))
        payload = Gap(sensor, first, second) if tag == _GAP else Reading(sensor, first, second, values)
        # A payload has one encoding, so this checks the tag, the count and the length at once.
        require(bytes(payload) == body, "malformed entry: its tag or length is wrong")
        return cls(payload, signature)

    def __bytes__(self) -> bytes:
        return bytes(self.payload) + self.signature
