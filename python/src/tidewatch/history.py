"""One sensor's readings in a span, with proof that none is left out.

By the gauge's clock, f + 1 nodes say where to find the readings that were dated over 26 hours ahead.
"""

from bisect import bisect_left
from collections.abc import Callable, Generator, Iterator
from contextlib import closing, suppress
from dataclasses import dataclass, field, replace
from datetime import datetime
from itertools import groupby, pairwise
from typing import Any, Literal, NamedTuple

from .chains import State, time_bits
from .corrections import Correction, corrected, in_force
from .entry import Entry, Gap, Kind, LogTime, Measurement, Reading
from .errors import Invalid, decoding, require
from .figures import is_possible
from .proofs import Receipt, Seal, StateProof, TimeProof
from .roster import Roster

Clock = Literal["gauge", "log"]

# How far any clock may be ahead, how much further by a mistake of time zone, and how long a log time lasts.
_LEEWAY_MS, _ZONES_MS, _PERIOD_MS = 120_000, 26 * 3_600_000, 5_000
_PLACES_MAX = 16
_SECONDS_MAX = 2**48 - 1


class Logged(NamedTuple):
    """A reading, its entry's index, and its log time if the log had one."""

    reading: Reading
    entry_index: int
    logged: LogTime | None


@dataclass(frozen=True)
class History:
    """All that a sensor reported in a span and was saved before the question, in the order of `clock`.

    `may_lack_ahead` is true if too few nodes could say where readings are that were dated far ahead.
    `raw` has the readings that officers have corrected, as signed and by number.
    One whose values are all rejected is only there.
    """

    clock: Clock
    readings: list[Logged]
    gaps: list[Gap]
    may_lack_ahead: bool = False
    raw: dict[int, Reading] = field(default_factory=dict)

    def corrected(self, corrections: list[Correction]) -> "History":
        """What these corrections make of its raw readings."""
        pairs = [(it, corrected(it.reading, corrections)) for it in self.readings]
        readings = [it._replace(reading=own) for it, own in pairs if own]
        raw = {it.reading.number: it.reading for it, own in pairs if own != it.reading}
        return replace(self, readings=readings, raw=raw)

    def crest(self, kind: int = Kind.LEVEL) -> tuple[Measurement, Reading] | None:
        """The highest value of a kind that is no failure code, and the first reading that had it.

        By the gauge's clock, an import replaces the earlier values for its date, if that is a whole second
        and it does not come straight after another import for that kind and date.
        """
        standing: dict[tuple[int, int], list[tuple[Measurement, Reading]]] = {}
        shown = {it.reading.number: it.reading for it in self.readings}
        last: tuple[int, int] | None = None
        imported: list[int] = []
        for number, raw in sorted((shown | self.raw).items()):
            signed = [it for it in raw.measurements if it.kind == kind]
            burst, last = imported if last == (raw.time_ms, number - 1) else [], (raw.time_ms, number)
            imported = [] if signed else burst
            if (reading := shown.get(number)) is None:
                continue
            for place, value in enumerate(it for it in reading.measurements if it.kind == kind):
                if not (is_possible(signed[place]) or is_possible(value)):
                    continue
                own = standing.setdefault((reading.time_ms, place), [])
                imported += [place] if reading.is_import else []
                can_be_corrected = self.clock == "gauge" and reading.time_ms % 1000 == 0
                if not own or own[-1][0].quantity != value.quantity:
                    own.append((value, reading))
                if reading.is_import and can_be_corrected and place not in burst:
                    del own[:-1]
        values = (it for own in standing.values() for it in own)
        return max(values, key=lambda it: (it[0].quantity, -it[1].time_ms), default=None)


class Span:
    """Both its ends count."""

    def __init__(
        self, clock: Clock, since: datetime, until: datetime | None, logged_by: datetime | None
    ) -> None:
        require(clock in ("gauge", "log"), 'the clock is "gauge" or "log"')
        self.clock, self.since_ms, self.until_ms = clock, _unix_ms(since), _unix_ms(until)
        self.logged_by_ms = min(_unix_ms(logged_by), _unix_ms(until if clock == "log" else None))
        self.ahead_ms = _LEEWAY_MS + (_ZONES_MS if clock == "gauge" else 0)
        require(self.since_ms <= self.until_ms, "`until` is before `since`")

    def select(self, entries: Iterator[tuple[int, Entry]]) -> History:
        found = History(self.clock, [], [])
        for index, entry in entries:
            logged_ms = 1000 * entry.logged.seconds if entry.logged else 0
            for _, row in entry.unpack(index) if logged_ms <= self.logged_by_ms else ():
                if isinstance(payload := row.payload, Reading):
                    time_ms = logged_ms if self.clock == "log" else payload.time_ms
                    if self.since_ms <= time_ms <= self.until_ms:
                        found.readings.append(Logged(payload, index, entry.logged))
                elif isinstance(payload, Gap) and (self.clock == "gauge" or self.since_ms <= logged_ms):
                    found.gaps.append(payload)
        if self.clock == "gauge":
            found.readings.sort(key=lambda it: it.reading.time_ms)
        return found


@dataclass
class Search:
    """A question to one node. `get` asks it for a path.

    `meet` learns the roster of a seal, and refuses one of another log than that of `newest`.
    `ask_all` yields the answers of all nodes that have one for a path. Up to `liars` of them are false.
    """

    roster: Roster
    get: Callable[[str], Any]
    meet: Callable[[Seal], None]
    newest: StateProof
    ask_all: Callable[[str], Generator[Any, None, None]]
    liars: int
    may_lack_ahead: bool = False

    def entries(self, span: Span) -> Iterator[tuple[int, Entry]]:
        """They are proved only once the last has come without `Invalid`. The gaps come last."""
        gaps: list[tuple[int, Entry]] = []
        for index, entry in self._all(span):
            if isinstance(entry.payload, Gap):
                gaps.append((index, entry))
            else:
                yield index, entry
        for _, group in groupby(gaps, lambda it: it[1].logged and it[1].logged.era):
            of_era = list(group)
            yield from of_era[bisect_left(of_era, True, key=lambda it: self._may_concern(span, *it)) :]

    def corrections(self, span: Span) -> list[Correction]:
        """Those that were in force at `newest`, with proof that no statement is left out."""
        end, entries = self.newest.mark.index, []
        for officer in self.roster.at(end).officers:
            state = StateProof.from_json(self.get(f"/v1/sensors/{officer}/state"))
            require(state.sensor == officer and state.mark.index >= end, "the state is another, or too old")
            self.meet(state.mark.seal)
            state.verify(self.roster)
            entries += [it for it in self._between(officer, None, state, span) if it[0] < end]
        return in_force(self.roster, sorted(entries, key=lambda it: it[0]))

    def _may_concern(self, span: Span, index: int, gap: Entry) -> bool:
        """Log time lags after an outage, so only a later mark shows that a gap came before the span."""
        if not gap.logged or 1000 * gap.logged.seconds >= span.since_ms:
            return True
        before = self._time_proof(index).sealed_before
        return not before or before.era != gap.logged.era or 1000 * before.seconds > span.since_ms

    def _time_proof(self, index: int) -> TimeProof:
        proof = TimeProof.from_json(self.get(f"/v1/receipts/{index}/time"))
        require(proof.receipt.index == index, "the proof is for another entry")
        for receipt in filter(None, (proof.receipt, proof.mark, proof.later)):
            self.meet(receipt.seal)
        proof.verify_sealed(self.roster)
        return proof

    def _receipt(self, index: int) -> Receipt:
        receipt = Receipt.from_json(self.get(f"/v1/receipts/{index}"))
        require(receipt.index == index, "the receipt is for another entry")
        self.meet(receipt.seal)
        receipt.verify_sealed(self.roster)
        return receipt

    def _all(self, span: Span) -> Iterator[tuple[int, Entry]]:
        stretches = self._stretches(span)
        if span.clock == "gauge" and any(start and start.last for start, _ in stretches):
            places = self._places(span, max(_index(start) for start, _ in stretches))
            if self.may_lack_ahead:
                stretches = self._stretches(span)
            for first, after in places:
                start, end = (
                    self._state("before", f"index={first}"),
                    self._state("after", f"index={after - 1}"),
                )
                require(_index(start) <= first and after <= _index(end), "the states miss their place")
                stretches.append((start, end or self.newest))
        reached: StateProof | None = None
        for start, end in sorted(stretches, key=lambda it: _index(it[0])):
            if _index(begin := max(reached, start, key=_index)) < _index(end):
                yield from self._between(self.newest.sensor, begin, end, span)
                reached = end

    def _stretches(self, span: Span) -> list[tuple[StateProof | None, StateProof]]:
        """Each era may have its own share of the span, since the log's seconds fall when one begins."""
        now, stretches = self.newest.mark.entry.time or LogTime(0, 0), []
        for era in range(now.era + 1):
            last = LogTime(era, span.logged_by_ms // 1000)
            end = self._state("after", f"time={time_bits(last)}") if last < now else None
            end = end if end and time_bits(end.mark.entry.time) > time_bits(last) else self.newest
            stretches.append((self._start_in(era, span), end))
        return stretches

    def _places(self, span: Span, to: int) -> list[tuple[int, int]]:
        """The ranges below an index that may hold readings of the span which were dated far ahead.

        A correct node's whole answer names them all. So all but `liars` of the whole answers name each.
        """
        whole: list[list[range]] = []
        heard: list[list[range]] = []
        query = f"since_ms={span.since_ms}&until_ms={span.until_ms}&to={to}"
        with closing(self.ask_all(f"/v1/sensors/{self.newest.sensor}/ahead?{query}")) as answers:
            for answer in answers:
                with suppress(Invalid), decoding("answer"):
                    named = [range(first, after) for first, after in answer["places"]]
                    fits = len(named) <= _PLACES_MAX and all(0 <= it.start < it.stop <= to for it in named)
                    require(fits, "the places are malformed")
                    heard.append(named)
                    whole += [named] if answer["is_whole"] else []
                if len(whole) > self.liars * (2 if any(whole) else 1):
                    break
        self.may_lack_ahead = len(whole) <= self.liars
        votes, needed = (heard, 1) if self.may_lack_ahead else (whole, len(whole) - self.liars)
        edges = sorted({edge for named in votes for it in named for edge in (it.start, it.stop)})
        return [
            (first, after)
            for first, after in pairwise(edges)
            if sum(any(first in it for it in named) for named in votes) >= needed
        ]

    def _start_in(self, era: int, span: Span) -> StateProof | None:
        """Without the nodes' word, it lies ever earlier while the entry before it is dated late enough."""
        ahead_ms = span.ahead_ms
        while True:
            start = self._start(LogTime(era, max(span.since_ms - ahead_ms - _PERIOD_MS, 0) // 1000))
            if not start or not self.may_lack_ahead or ahead_ms >= span.since_ms or not start.index:
                return start
            rows = (row.payload for _, row in self._receipt(start.index).entry.unpack(start.index))
            if not any(isinstance(it, Reading) and it.time_ms >= span.since_ms for it in rows):
                return start
            ahead_ms *= 2

    def _start(self, time: LogTime) -> StateProof | None:
        """A state that was sealed before the period after `time` ended."""
        if not (dating := self._state("before", f"time={time_bits(time)}")):
            return None
        mark = dating.mark.entry
        start = self._state("before", f"round={mark.dated}")
        is_early = not start or start.mark.entry.round <= mark.dated
        require(is_early and time_bits(mark.time) <= time_bits(time), "the history begins too late")
        return start

    def _state(self, side: str, point: str) -> StateProof | None:
        answer = self.get(f"/v1/sensors/{self.newest.sensor}/past-state?side={side}&{point}").get("proof")
        if not answer:
            return None
        proof = StateProof.from_json(answer)
        require(proof.sensor == self.newest.sensor, "the state is another sensor's")
        self.meet(proof.mark.seal)
        proof.verify(self.roster, is_past=True)
        return proof

    def _between(
        self, sensor: int, start: StateProof | None, end: StateProof, span: Span
    ) -> Iterator[tuple[int, Entry]]:
        state, indices = start.state if start else State(), range(_index(start), _index(end))
        for is_unmarked, index, entry in self._pages(sensor, indices.start, indices.stop):
            payload = entry.payload
            key = payload.last if isinstance(payload, Gap) else payload.first
            follows = payload.first - 1 <= state.last < key and payload.last <= end.last
            require(follows and payload.sensor == sensor, "an entry is left out, or out of order")
            if is_unmarked:
                require(not start and not entry.logged, "an entry is kept out of its chain")
                self._check_unmarked(index, entry, span)
                state = state._replace(last=payload.last)
            else:
                state = state.after(sensor, indices, index, entry)
            yield index, entry
        require(state == end.state, "the entries do not lead to the sealed state")

    def _check_unmarked(self, index: int, entry: Entry, span: Span) -> None:
        """An entry that is older than the log's first mark is in no chain."""
        self.roster.verify_entry(entry, index)
        found = span.select(iter([(index, entry)]))
        if found.readings or found.gaps:
            require(self._receipt(index).entry == entry, "the receipt is for another entry")

    def _pages(self, sensor: int, start: int, end: int) -> Iterator[tuple[bool, int, Entry]]:
        attempt = int.from_bytes(self.newest.mark.seal.root[:2])  # Another try may meet another archive.
        while start < end:
            page = self.get(f"/v1/sensors/{sensor}/entries?from={start}&to={end}&attempt={attempt}")
            with decoding("page"):
                for place, it in enumerate(page["entries"]):
                    signed, time = Entry.from_hex(it["entry"]), int(it["time"])
                    logged = LogTime.from_bits(time)
                    entry = Entry(signed.payload, signed.signature, logged)
                    yield place < page["unmarked"], int(it["index"]), entry
                before, start = start, int(page["next"] or end)
            # A correct node gets past a mark or a piece of the log, even if the sensor has nothing there.
            require(start >= min(before + (1 if page["entries"] else 512), end), "it dawdles")


def _index(state: StateProof | None) -> int:
    return state.mark.index if state else 0


def _unix_ms(time: datetime | None) -> int:
    if time is None:
        return 1000 * _SECONDS_MAX
    require(time.utcoffset() is not None, "a time needs its zone")
    return max(round(1000 * time.timestamp()), 0)
