"""The corrections that two officers have put in force, by section 12 of the formats."""

import hashlib
import json
import re
import struct
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import replace
from decimal import ROUND_HALF_UP, Context, Decimal, InvalidOperation, localcontext
from typing import Any, NamedTuple

from .entry import Entry, LogTime, Measurement, Reading, Sheet
from .figures import is_failure_code
from .roster import Roster
from .signatures import tag

_BYTES_MAX, _LATE_MS_MAX, _OFFSET_MAX = 65_536, 3_600_000, 1_000_000
_PROPOSAL_SECONDS_MAX, _PROPOSALS_MAX = 604_800, 8
_PLACES_MAX = 9
_DECIMAL = re.compile(r"[+-]?([0-9]+\.?[0-9]*|\.[0-9]+)([eE][+-]?[0-9]{1,5})?")
# The statements that bear on a correction, and their fields. Proposals of rules can push one out.
_FIELDS: dict[str, dict[str, type]] = {
    "rules": {"text": str, "reason": str},
    "correction": {"correction": dict, "reason": str},
    "approval": {"proposal": str},
    "withdrawal": {"proposal": str},
}


class Correction(NamedTuple):
    """What to add to one gauge's values of one kind, at dates that include both ends. `None` rejects them."""

    gauge: int
    kind: int
    since_ms: int
    until_ms: int
    offset: Decimal | None

    def apply(self, raw: Measurement) -> Measurement | None:
        if self.offset is None or is_failure_code(raw):
            return None if self.offset is None else raw
        with localcontext(Context(prec=400, rounding=ROUND_HALF_UP)):
            total = raw.quantity + self.offset
            exponent = min(max(int(total.as_tuple().exponent), -_PLACES_MAX), 0)
            while not -(2**31) <= (value := int(total.scaleb(-exponent).to_integral_value())) < 2**31:
                exponent += 1
        return Measurement(raw.kind, exponent, value)


class _Said(NamedTuple):
    at: int
    logged: LogTime
    officer: int
    digest: str
    fields: dict[str, Any]


def corrected(reading: Reading, corrections: list[Correction]) -> Reading | None:
    """By the newest of those that cover each value. It is `None` if all values are rejected."""
    own = [it for it in corrections if it.gauge == reading.sensor]
    newest = {it.kind: it for it in own if it.since_ms <= reading.time_ms <= it.until_ms}
    if not newest:
        return reading
    values = (newest[it.kind].apply(it) if it.kind in newest else it for it in reading.measurements)
    kept = tuple(it for it in values if it is not None)
    return replace(reading, measurements=kept) if kept else None


def in_force(roster: Roster, entries: Iterable[tuple[int, Entry]]) -> list[Correction]:
    """Takes all officers' entries in the log's order, and gives the corrections oldest first."""
    waiting: list[_Said] = []
    found: list[Correction] = []
    for said in _statements(roster, entries):
        act, digest = said.fields["act"], said.fields.get("proposal", "").lower()
        if act == "withdrawal":
            waiting = [it for it in waiting if (it.digest, it.officer) != (digest, said.officer)]
        elif act == "approval":
            named = [it for it in waiting if it.digest == digest and _may_approve(roster, said, it)]
            if named and named[0].fields["act"] == "rules":
                waiting = [it for it in waiting if it.fields["act"] != "rules"]
            elif named:
                waiting.remove(named[0])
                found.append(named[0].fields["correction"])
        else:
            own = [it for it in waiting if it.officer == said.officer]
            own = [it for it in own if not act == it.fields["act"] == "rules"][1 - _PROPOSALS_MAX :]
            waiting = [*(it for it in waiting if it.officer != said.officer), *own, said]
    return found


def _may_approve(roster: Roster, approval: _Said, proposal: _Said) -> bool:
    keys = {roster.at(it.at).active_key(proposal.officer) for it in (approval, proposal)}
    age = approval.logged.seconds - proposal.logged.seconds
    is_recent = approval.logged.era == proposal.logged.era and age <= _PROPOSAL_SECONDS_MAX
    return is_recent and len(keys) == 1 and approval.officer != proposal.officer


def _statements(roster: Roster, entries: Iterable[tuple[int, Entry]]) -> Iterator[_Said]:
    """Those that are whole, sound and in time."""
    begun: dict[int, tuple[Sheet, bytes]] = {}
    for index, entry in entries:
        if not isinstance(sheet := entry.payload, Sheet):
            continue
        before, data = begun.pop(sheet.sensor, (sheet, b""))
        due = (before.number + 1, before.time_ms, before.count, before.place + 1)
        if sheet.place and due != (sheet.number, sheet.time_ms, sheet.count, sheet.place):
            continue
        data = (data if sheet.place else b"") + sheet.data
        if len(data) > _BYTES_MAX:
            continue
        if sheet.place + 1 < sheet.count:
            begun[sheet.sensor] = sheet, data
        if sheet.place + 1 != sheet.count or not entry.logged:
            continue
        fields = _fields(roster, index, data)
        if fields and 1000 * entry.logged.seconds - sheet.time_ms <= _LATE_MS_MAX:
            head = struct.pack("<IQQ", sheet.sensor, sheet.number, sheet.time_ms)
            digest = hashlib.sha256(tag("tidewatch/3/statement") + head + data).hexdigest()
            yield _Said(index, entry.logged, sheet.sensor, digest, fields)


def _fields(roster: Roster, index: int, data: bytes) -> dict[str, Any] | None:
    with suppress(ValueError, TypeError, KeyError, RecursionError, InvalidOperation):
        fields: dict[str, Any] = json.loads(data.decode(), object_pairs_hook=_without_repeats)
        wanted = _FIELDS[fields["act"]] | {"act": str}
        is_shaped = {name: type(it) for name, it in fields.items()} == wanted
        if is_shaped and fields.get("reason", "none is needed").strip():
            if "correction" in fields:
                fields["correction"] = _correction(roster, index, fields["correction"])
            return fields
    return None


def _without_repeats(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    if len(found := dict(pairs)) < len(pairs):
        raise ValueError("a field is given twice")
    return found


def _correction(roster: Roster, index: int, fields: dict[str, Any]) -> Correction:
    said, edition = Correction(**fields), roster.at(index)
    text, ends = fields["offset"], (len(edition.sensor_keys), 2**8, 2**64, 2**64)
    fits = all(type(it) is int and 0 <= it < end for it, end in zip(said[:4], ends, strict=True))
    is_decimal = text is None or (_DECIMAL.fullmatch(text) and Decimal(text).copy_abs() <= _OFFSET_MAX)
    if not (fits and is_decimal and said.since_ms <= said.until_ms and said.gauge not in edition.officers):
        raise ValueError("the correction is malformed")
    return said._replace(offset=None if text is None else Decimal(text))
