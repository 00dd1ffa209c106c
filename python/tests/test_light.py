"""Following a few sensors, through real nodes and one whose answers are twisted on the way."""

import time
from collections.abc import Callable, Iterator
from dataclasses import replace
from itertools import islice

import pytest
from test_valley import LEVEL, nodes, roster, tidewatch

from tidewatch import Client, Entry, Roster, Sensor, View, light
from tidewatch.proofs import FreshnessProof
from tidewatch.updates import Update, parse_answer

__all__ = ["nodes", "roster"]

LIES: list[Callable[[Update], Update]] = [
    lambda it: replace(it, rows=()),
    lambda it: replace(it, rows=(), states=None),
    lambda it: replace(it, rows=tuple(rows and rows[:-1] + bytes([rows[-1] ^ 1]) for rows in it.rows)),
    lambda it: replace(it, rows=it.rows[::-1]),
    lambda it: replace(it, proof=(bytes(32), *it.proof[1:])),
    lambda it: replace(it, seal=replace(it.seal, round=it.seal.round + 1)),
]


def up_to_now(views: Iterator[View]) -> tuple[list[tuple[float, Entry]], int]:
    now, entries = time.monotonic(), list[tuple[float, Entry]]()
    while True:
        view = next(views)
        entries += view.entries
        if view.as_of and view.as_of > now:
            return entries, view.next


def test_a_watcher_gets_what_a_full_follower_does_whatever_it_is_told(
    roster: Roster, monkeypatch: pytest.MonkeyPatch
) -> None:
    def twist(data: bytes) -> Update | FreshnessProof | None:
        answer = parse_answer(data)
        return lies.pop()(answer) if lies and isinstance(answer, Update) and any(answer.rows) else answer

    lies = list(LIES)
    monkeypatch.setattr(light, "parse_answer", twist)
    tidewatch("gauge --roster roster.toml --key sensors/9.key --spool spool", "level=1\n" * 300)
    sensors = [Sensor.load(roster, f"sensors/{it}.key") for it in range(2)]
    for sensor in sensors:
        Client(roster).submit(sensor.reading(1, LEVEL))
    views = Client(roster).watch([9, 1])
    first, middle = up_to_now(views)

    lies += [*LIES, lambda it: replace(it, nonce=it.nonce and (it.nonce[0], ((bytes(32), b""),)))]
    Client(roster).submit(sensors[1].reading(2, LEVEL))
    later, _ = up_to_now(views)
    assert not lies
    assert up_to_now(Client(roster).watch([9, 1], middle))[0] == later
    log = [it for it in islice(Client(roster).follow(), 303) if it[1].payload.sensor]
    assert [(at, it.payload, it.logged) for at, it in first + later] == [
        (at, it.payload, it.logged) for at, it in log
    ]


def test_a_watcher_gets_through_more_entries_than_may_wait_for_their_proof(
    roster: Roster, monkeypatch: pytest.MonkeyPatch
) -> None:
    tidewatch("gauge --roster roster.toml --key sensors/8.key --spool long", "level=1\n" * 30)
    expected, _ = up_to_now(Client(roster).watch([8]))
    monkeypatch.setattr(light, "_UNPROVED_MAX", 10)
    entries, _ = up_to_now(Client(roster, timeout=10).watch([8]))
    assert len(expected) == 30
    assert [(at, it.payload, it.logged) for at, it in entries] == [
        (at, it.payload, it.logged) for at, it in expected
    ]
