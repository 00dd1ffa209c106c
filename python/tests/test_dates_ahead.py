"""The nodes' words on where readings are that were dated far ahead."""

from collections.abc import Generator
from datetime import UTC, datetime
from typing import Any
from unittest.mock import Mock

import pytest

from tidewatch.history import Search, Span

TRUE = {"places": [[10, 20]], "is_whole": True}


@pytest.mark.parametrize(
    ("answers", "may_lack"),
    [
        ([{"places": [], "is_whole": True}, TRUE, TRUE], False),
        ([{"places": [[0, 99]], "is_whole": True}, TRUE, TRUE], False),
        ([{"places": [["x"]], "is_whole": True}, TRUE, TRUE], False),
        ([{"places": [], "is_whole": True}, {**TRUE, "is_whole": False}], True),
    ],
)
def test_one_liar_neither_hides_a_place_nor_adds_one(answers: list[Any], may_lack: bool) -> None:
    def ask_all(_: str) -> Generator[Any, None, None]:
        yield from answers

    search = Search(Mock(), Mock(), Mock(), Mock(), ask_all, liars=1)
    assert search._places(Span("gauge", datetime.now(UTC), None, None), 99) == [(10, 20)]
    assert search.may_lack_ahead == may_lack
