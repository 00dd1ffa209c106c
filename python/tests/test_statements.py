"""Officers' statements, against the vectors that the node's code made."""

from json import loads
from pathlib import Path

import pytest

from tidewatch import Entry, Invalid, Roster, Sheet

VECTORS = loads((Path(__file__).parents[2] / "docs/vectors/statements.json").read_text())


def test_sheets_verify_and_join_into_their_statements() -> None:
    roster, said, data = Roster(VECTORS["rosters"][0]), [], b""
    for entry in map(Entry.from_hex, VECTORS["sheets"]):
        roster.verify_entry(entry)
        assert isinstance(sheet := entry.payload, Sheet)
        data = (data if sheet.place else b"") + sheet.data
        if sheet.place + 1 == sheet.count:
            said.append(loads(data))
    assert said == VECTORS["statements"]


def test_malformed_sheets_are_refused() -> None:
    for text in VECTORS["malformed"]:
        with pytest.raises(Invalid):
            Entry.from_hex(text)
