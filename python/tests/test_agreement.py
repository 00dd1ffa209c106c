"""Cases in which the package must judge as the program does."""

from dataclasses import replace
from datetime import UTC, datetime
from decimal import localcontext
from unittest.mock import Mock

import pytest

from tidewatch import Entry, Gap, Invalid, Kind, Measurement, Receipt, Sensor
from tidewatch.chains import State
from tidewatch.entry import LogTime, Reading
from tidewatch.history import History, Logged, Search, Span
from tidewatch.marks import Mark

NOON_S = 1_800_000_000
SPAN = Span("gauge", datetime.fromtimestamp(NOON_S, UTC), None, None)
LEVEL = Measurement.of(Kind.LEVEL, "1.25")


def test_the_callers_precision_rounds_no_value():
    with localcontext(prec=4):
        measured = Measurement.of(Kind.LEVEL, "-123.456")
        assert (measured.value, str(measured.quantity)) == (-123_456, "-123.456")


def test_an_import_corrects_a_crest_unless_it_is_part_of_a_burst_of_imports() -> None:
    def crest(*rows: tuple[int, int, str, bool]) -> str:
        readings = [
            Logged(Reading(0, number, 1000 * second, (Measurement.of(kind, value),), is_import), 0, None)
            for number, (second, kind, value, is_import) in enumerate(rows, 1)
        ]
        found = History("gauge", readings, []).crest()
        assert found
        return str(found[0].quantity)

    high, low = (60, Kind.LEVEL, "9", True), (60, Kind.LEVEL, "1", True)
    assert crest((60, Kind.LEVEL, "9", False), low) == "1"
    assert crest(high, low) == crest(high, (60, Kind.RAIN, "2", True), low) == "9"
    assert crest(high, (61, Kind.RAIN, "2", True), low) == "1"


def test_a_failure_code_is_no_crest():
    def crest(kind, value):
        reading = Reading(0, 1, 0, (Measurement.of(kind, value),))
        return History("gauge", [Logged(reading, 0, None)], []).crest(kind)

    assert crest(Kind.FLOW, "-99.9") is None
    assert crest(200, "999.9") is not None


def test_a_mark_cannot_date_a_round_after_its_seal(roster, vectors):
    seal = replace(Receipt.from_json(vectors["receipts"][0]).seal, round=9)
    mark = Mark(b"", 9, None, False, None, 8, b"", b"", b"")
    roster.verify_mark(mark, seal)
    for false in replace(mark, dated=2**40 + 2), replace(mark, round=10):
        with pytest.raises(Invalid, match="later round"):
            roster.verify_mark(false, seal)
    with pytest.raises(Invalid):
        roster.sealers(replace(seal, round=2**40))


def test_a_gap_counts_unless_it_was_sealed_before_the_span(monkeypatch):
    gaps = [(it, Entry(Gap(0, it, it), bytes(64), LogTime(0, NOON_S - 60))) for it in (1, 2, 3)]
    before = {1: NOON_S - 50, 2: NOON_S, 3: NOON_S + 600}
    monkeypatch.setattr(Search, "_all", lambda *_: gaps)
    monkeypatch.setattr(Search, "_time_proof", lambda _, at: Mock(sealed_before=LogTime(0, before[at])))
    assert SPAN.select(Search(None, None, None, None, None, 0).entries(SPAN)).gaps == [Gap(0, 3, 3)]


@pytest.mark.parametrize(("lead_h", "back_h"), [(0, 26), (72, 104)])
def test_the_search_begins_before_any_clock_that_was_ahead(monkeypatch, lead_h, back_h):
    """The log has one entry a second, at the index of that second."""

    def receipt(_, index):
        return Mock(entry=Entry(Reading(0, 1, 1000 * (index + 3600 * lead_h), (LEVEL,)), bytes(64)))

    monkeypatch.setattr(Search, "_start", lambda _, at: Mock(index=at.seconds, mark=Mock(index=at.seconds)))
    monkeypatch.setattr(Search, "_receipt", receipt)
    start = Search(None, None, None, None, None, 0, may_lack_ahead=True)._start_in(0, SPAN)
    assert (NOON_S - start.index) // 3600 == back_h


def test_before_the_first_mark_a_gap_needs_its_receipt_and_a_pack_cannot_overlap(roster, vectors):
    sensor = Sensor(roster, bytes.fromhex(vectors["signed"][0]["seed"]))
    [pack] = sensor.backlog(1, [(1, (LEVEL,)), (2, (LEVEL,))])
    end = Mock(last=2, state=State(last=2), mark=Mock(index=9, seal=Mock(root=bytes(32))))
    for entries in [sensor.gap(1, 2)], [sensor.reading(1, LEVEL, time_ms=1), pack]:
        listed = [{"index": at, "time": 0, "entry": bytes(it).hex()} for at, it in enumerate(entries)]
        page = {"entries": listed, "unmarked": len(listed), "next": None}
        with pytest.raises(Invalid):
            list(
                Search(roster, Mock(return_value=page), Mock(), end, None, 0)._between(
                    sensor.id, None, end, SPAN
                )
            )
