"""A client as a witness against whole machines that were put back."""

import json
import shutil
import time
from contextlib import suppress
from urllib.request import urlopen

import pytest
from test_forks import Nodes, back_up, put_back, start, stop
from test_valley import LEVEL, NODES, nodes, roster

from tidewatch import Client, Roster, Sensor

__all__ = ["nodes", "roster"]


def knows_of_its_loss(url: str) -> bool:
    with suppress(OSError), urlopen(f"{url}/v1/status", timeout=30) as answer:
        return bool(json.load(answer)["protocol"]["journal_lost"])
    return False


def forget_a_receipt(nodes: Nodes, roster: Roster, monkeypatch: pytest.MonkeyPatch) -> Sensor:
    """It leaves all nodes stopped."""
    weir = Sensor.load(roster, "sensors/0.key")
    Client(roster).submit(weir.reading(1, LEVEL))
    stop(nodes)
    back_up()
    start(nodes, [0, 1, 2])
    Client(roster).submit(weir.reading(2, LEVEL))
    assert not any(map(knows_of_its_loss, roster.urls)), "an honest restart loses no journal"

    stop(nodes)
    for node in range(NODES):
        shutil.rmtree(f"node-{node}/data")
    put_back(monkeypatch)
    return weir


def test_nodes_that_have_forgotten_a_clients_receipt_are_shown_it(
    nodes: Nodes, roster: Roster, monkeypatch: pytest.MonkeyPatch
) -> None:
    weir = forget_a_receipt(nodes, roster, monkeypatch)
    start(nodes, [0, 1])
    deadline = time.monotonic() + 60
    while not all(map(knows_of_its_loss, roster.urls[:2])):
        assert time.monotonic() < deadline, "they would fork the log with node 3"
        with pytest.raises(TimeoutError):
            Client(roster, patience=1, timeout=1).submit(weir.reading(3, LEVEL))


def test_a_client_that_has_met_an_outage_is_a_witness_with_no_further_request(
    nodes: Nodes, roster: Roster, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A node holds a follower's next request until the fork's first seal."""
    forget_a_receipt(nodes, roster, monkeypatch)
    with pytest.raises(TimeoutError):
        next(Client(roster, node=0, timeout=0).watch([0]))
    start(nodes, [0])
    deadline = time.monotonic() + 60
    while not knows_of_its_loss(roster.urls[0]):
        assert time.monotonic() < deadline, "it would fork the log with nodes 1 and 3"
        time.sleep(0.1)
