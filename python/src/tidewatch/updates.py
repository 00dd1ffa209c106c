"""A few sensors' part of the log, with the proof that none of their entries is left out."""

from __future__ import annotations

from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, replace
from itertools import pairwise
from typing import NamedTuple, Self, TypeVar

from .chains import PLACE, STATE, State
from .entry import Entry, LogTime
from .errors import Invalid, decoding, require
from .marks import Mark, leaf_from_hex
from .merkle import Peaks, extend, leaf_hash
from .proofs import FreshnessProof, MarkReceipt, NonceSteps, Seal, require_nonce, state_root

T = TypeVar("T")

_STEP_S_MAX = 60
_ZEROS = bytes(32)


class _Source:
    """Bytes that are read from the front, in Borsh."""

    def __init__(self, data: bytes) -> None:
        self.rest = memoryview(data)

    def take(self, count: int = 32) -> bytes:
        require(count <= len(self.rest), "the answer is cut short")
        taken, self.rest = self.rest[:count], self.rest[count:]
        return bytes(taken)

    def number(self, width: int = 8) -> int:
        return int.from_bytes(self.take(width), "little")

    def many(self, item: Callable[[], T]) -> tuple[T, ...]:
        return tuple(item() for _ in range(self.number(4)))

    def maybe(self, item: Callable[[], T]) -> T | None:
        return item() if self.number(1) else None

    def mark(self) -> Mark:
        start = self.take(22)
        mark = leaf_from_hex((start + self.take(start[-1])).hex())
        if not isinstance(mark, Mark):
            raise Invalid("the entry is no mark")
        return mark

    def seal(self) -> Seal:
        return Seal(self.number(), self.number(), self.take(), self.take(self.number(2)), self.take(48))

    def steps(self) -> NonceSteps:
        return self.many(lambda: (b"", self.take()) if self.number(1) else (self.take(), b""))


class _States(NamedTuple):
    whole: tuple[State, ...]
    unchained: tuple[int, ...]
    siblings: tuple[bytes, ...]


@dataclass(frozen=True)
class Update:
    """What leads from a cursor to a later mark."""

    rows: tuple[bytes, ...]
    marks: tuple[tuple[int, Mark], ...]
    proof: tuple[bytes, ...]
    seal: Seal
    states: _States | None
    nonce: tuple[int, NonceSteps] | None

    def require_nonce(self, nonce: bytes) -> None:
        """That counts once a cursor has taken the update."""
        index, steps = self.nonce or (-1, ())
        with decoding("update"):
            require_nonce(nonce, steps, dict(self.marks)[index])


def parse_answer(data: bytes) -> Update | FreshnessProof | None:
    """What a node answers at `/v1/updates`."""
    it = _Source(data)

    def states() -> _States:
        whole = it.many(lambda: State(*STATE.unpack(it.take(STATE.size))))
        return _States(whole, it.many(it.number), it.many(lambda: it.maybe(it.take) or _ZEROS))

    match it.number(1):
        case 1:
            rows, marks = it.many(lambda: it.take(it.number(4))), it.many(lambda: (it.number(), it.mark()))
            proof, seal, proved = it.many(it.take), it.seal(), it.maybe(states)
            return Update(rows, marks, proof, seal, proved, it.maybe(lambda: (it.number(), it.steps())))
        case 2:
            return FreshnessProof(
                it.steps(), MarkReceipt(it.mark(), it.number(), it.many(it.take), it.seal())
            )
    return None


@dataclass(frozen=True)
class Cursor:
    """The log up to a mark, as far as some sensors are concerned. It leaves seals to its caller."""

    next: int
    peaks: Peaks
    time: LogTime | None
    states: dict[int, State]

    @classmethod
    def open(cls, sensors: Iterable[int], opening: Update) -> Self:
        cursor = cls(0, {}, None, dict.fromkeys(sorted(sensors), State()))._moved_by(opening)
        if opening.marks[-1][1].previous is not None:  # All chains begin at the log's first mark.
            whole = opening.states.whole if opening.states else ()
            cursor.states.update(zip(list(cursor.states), whole, strict=False))
            cursor._prove(opening)
        return cursor

    def after(self, update: Update, start: int) -> tuple[Self, list[tuple[int, Entry]]]:
        """The next cursor, and the entries on the way. Those are proved only once an update has `states`."""
        cursor, entries, previous, time = self._moved_by(update), [], self.next - 1, self.time
        for index, mark in update.marks:
            require(index < start or mark.previous == previous or _is_step(time, mark.time), "log time leaps")
            previous, time = index, mark.time
        for (sensor, state), rows in zip(self.states.items(), update.rows, strict=False):
            for row in _rows(rows):
                with decoding("row"):
                    (index, bits), payload = PLACE.unpack_from(row), row[PLACE.size :]
                entry = Entry.from_hex((payload + bytes(64)).hex())
                entry = replace(entry, logged=LogTime.from_bits(bits))
                state = state.after(sensor, range(self.next, cursor.next), index, entry)
                entries.append((index, entry))
            cursor.states[sensor] = state
        if update.states:
            cursor._prove(update)
        return cursor, sorted(entries, key=lambda it: it[0])

    def _moved_by(self, update: Update) -> Self:
        indices = [self.next - 1, *(index for index, _ in update.marks), update.seal.size]
        require(update.marks and all(a < b for a, b in pairwise(indices)), "the marks are out of place")
        leaves = {index: leaf_hash(mark) for index, mark in update.marks}
        root, peaks = extend(self.peaks, leaves, update.proof, update.seal.size)
        require(root == update.seal.root, "the sealed log lacks these marks, or those before them")
        return type(self)(indices[-2] + 1, peaks, update.marks[-1][1].time, dict(self.states))

    def _prove(self, update: Update) -> None:
        _, lasts, siblings = update.states or ((), (), ())
        unchained = [sensor for sensor, state in self.states.items() if state.at == 0]
        for sensor, last in zip(unchained, lasts, strict=False):
            self.states[sensor] = self.states[sensor]._replace(last=last)
        root = state_root({sensor: bytes(state) for sensor, state in self.states.items()}, siblings)
        require(root == update.marks[-1][1].state, "the entries do not lead to the sealed states")


def _rows(data: bytes) -> Iterator[bytes]:
    source, last = _Source(data), dict[int, bytearray]()
    while source.rest:
        length = source.number(1)
        row, changed = last.setdefault(length, bytearray(length)), source.number((length + 7) // 8)
        places = [at for at in range(length) if changed >> at & 1]
        for at, byte in zip(places, source.take(len(places)), strict=True):
            row[at] = byte
        yield bytes(row)


def _is_step(old: LogTime | None, new: LogTime | None) -> bool:
    if old and new:
        return old.era == new.era and new.seconds - old.seconds <= _STEP_S_MAX
    return old == new
