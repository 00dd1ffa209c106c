"""Following a valley that has lost the end of its log."""

import shutil
import subprocess
from collections.abc import Iterable
from contextlib import nullcontext, suppress
from datetime import UTC, datetime
from itertools import combinations, islice
from pathlib import Path
from typing import Any

import pytest
from test_light import up_to_now
from test_valley import LEVEL, NODES, change, nodes, roster, tidewatch

from tidewatch import Client, Forked, Invalid, Roster, Sensor
from tidewatch.merkle import leaf_hash, range_root, require_prefix
from tidewatch.proofs import StateProof

__all__ = ["nodes", "roster"]

Nodes = list[subprocess.Popen[bytes]]


def report(sensor: int, count: int) -> None:
    tidewatch(f"gauge --key sensors/{sensor}.key --spool {sensor}", "level=1\n" * count)


def stop(nodes: Nodes) -> None:
    for node in nodes:
        node.terminate()
        node.wait()


def start(nodes: Nodes, which: Iterable[int] = range(NODES)) -> None:
    nodes.extend(subprocess.Popen(["tidewatch", "node", "-c", f"node-{it}/node.toml"]) for it in which)


def back_up() -> None:
    for node in range(NODES):
        shutil.copytree(f"node-{node}/data", f"backup-{node}")


def put_back(monkeypatch: pytest.MonkeyPatch) -> None:
    """Puts the backups where the data folders were. No stamp shows whole machines that were put back."""
    for node in range(NODES):
        shutil.move(f"backup-{node}", f"node-{node}/data")
    for stamp in list(Path().glob("node-*/**/*stamp*")):
        stamp.unlink()
    for folder in "CACHE_DIRECTORY", "RUNTIME_DIRECTORY":
        monkeypatch.setenv(folder, str(Path("machine").absolute()))


def restore() -> None:
    tidewatch("restore propose archive")
    tidewatch("roster sign --key holder-0.key --yes")
    for node in range(NODES):
        Path(f"vote-{node}").write_text(tidewatch(f"restore node -c node-{node}/node.toml archive"))
    tidewatch("restore seal vote-0 vote-1 vote-2")


def test_no_reader_is_current_under_a_change_that_a_restore_has_undone(
    nodes: Nodes, roster: Roster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("TIDEWATCH_ROSTER", "roster.toml")
    report(0, 1)
    tidewatch("archive copy --once archive")
    shutil.copy("roster.toml", "first.toml")
    change("set-gauge 1 --name culvert")
    lost = Roster.load("roster.toml")
    stop(nodes)
    for node in range(NODES):
        shutil.rmtree(f"node-{node}/data")
    shutil.copy("first.toml", "roster.toml")
    Path("change.toml").unlink()
    restore()
    start(nodes)
    assert Client(roster).last_number(0) == 1
    report(1, 1)
    kept = Client(roster).prove_time(roster._closings[0].seal.size)
    kept.verify(roster)
    client = Client(lost, timeout=15)
    for ask in lambda: client.last_number(0), lambda: up_to_now(client.watch([0])):
        with pytest.raises(TimeoutError, match="a restore has undone"):
            ask()


@pytest.mark.parametrize("source", ["archive", "backups"])
def test_followers_of_a_lost_log_say_so_whichever_log_is_longer(
    nodes: Nodes, roster: Roster, source: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("TIDEWATCH_ROSTER", "roster.toml")
    report(0, 1)
    tidewatch("archive copy --once archive")
    stop(nodes)
    back_up()
    start(nodes)
    report(1, 150)
    logs = [Client(Roster.load("roster.toml"), patience=3).follow() for _ in range(2)]
    assert [len(list(islice(log, 151))) for log in logs] == [151, 151]
    views = Client(roster).watch([0])
    up_to_now(views)

    stop(nodes)
    for node in range(NODES):
        shutil.rmtree(f"node-{node}/data")
    if source == "archive":
        restore()
    else:
        put_back(monkeypatch)
    start(nodes)
    report(3, 1)  # Until a new seal, the followers would show the nodes theirs, and so stop them.
    for follower in views, logs[0]:
        with pytest.raises(Forked):
            next(follower)
    report(2, 400)
    with pytest.raises(Invalid, match="has forked"):  # Programs that were written for 0.1.0 catch this.
        next(logs[1])


def test_a_liar_passes_no_lost_log_off_as_fresh_to_a_watcher_that_was_behind(
    nodes: Nodes, roster: Roster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("TIDEWATCH_ROSTER", "roster.toml")
    report(0, 1)
    stop(nodes)
    back_up()
    start(nodes)
    report(1, 150)
    request, lost = Client._request, dict[str, Any]()

    def lie(client: Client, node: int, path: str, *more: Any, **options: Any) -> Any:
        """The valley seals each nonce, but steps are answered as they were the first time."""
        if not path.startswith("/v1/updates") or "nonce=" in path:
            return request(client, node, path, *more, **options)
        if path not in lost:
            lost[path] = request(client, node, path, *more, **options)
        return lost[path]

    monkeypatch.setattr(Client, "_request", lie)
    assert len(up_to_now(Client(roster).watch([0]))[0]) == 1
    stop(nodes)
    for node in range(NODES):
        shutil.rmtree(f"node-{node}/data")
    put_back(monkeypatch)
    start(nodes)
    tidewatch("submit --key sensors/0.key level=9.9")
    with pytest.raises((TimeoutError, Forked)):
        up_to_now(Client(Roster.load("roster.toml"), timeout=15).watch([0]))


def test_a_liar_passes_no_state_of_a_lost_log_off_as_fresh(
    nodes: Nodes, roster: Roster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("TIDEWATCH_ROSTER", "roster.toml")
    report(0, 1)
    stop(nodes)
    back_up()
    start(nodes)
    client, other = Client(roster), Sensor.load(roster, "sensors/1.key")
    for number in range(1, 200):
        client.submit(other.reading(number, LEVEL))
    lost = client._retry(lambda: client._fresh_state(0))
    stop(nodes)
    for node in range(NODES):
        shutil.rmtree(f"node-{node}/data")
    put_back(monkeypatch)
    start(nodes)
    tidewatch("submit --key sensors/0.key level=9.9")
    monkeypatch.setattr(StateProof, "from_json", lambda _: lost)
    with suppress(TimeoutError):
        assert Client(Roster.load("roster.toml"), timeout=30).last_number(0) == 2
    with suppress(TimeoutError):
        history = Client(Roster.load("roster.toml"), timeout=5).history(0, datetime.fromtimestamp(0, UTC))
        assert len(history.readings) == 2


@pytest.mark.parametrize("lost_from", [0, 1])
def test_a_page_of_a_lost_log_is_not_spliced_onto_the_present_one(
    nodes: Nodes, roster: Roster, lost_from: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("TIDEWATCH_ROSTER", "roster.toml")
    report(0, 1)
    stop(nodes)
    back_up()
    start(nodes)
    client = Client(roster)
    last = client.submit(Sensor.load(roster, "sensors/1.key").reading(1, LEVEL)).index
    lost = [client._request(client.node, f"/v1/log?from={lost_from}&limit={last if lost_from else 1}")]
    stop(nodes)
    for node in range(NODES):
        shutil.rmtree(f"node-{node}/data")
    put_back(monkeypatch)
    start(nodes)
    report(0, 400)
    request = Client._request

    def lie(client: Client, node: int, path: str, *more: Any, **options: Any) -> Any:
        """One of the first two pages is once of the lost log. Otherwise they have one entry each."""
        if path == f"/v1/log?from={lost_from}" and lost:
            return lost.pop()
        limit = "&limit=1" if path in ("/v1/log?from=0", "/v1/log?from=1") else ""
        return request(client, node, path + limit, *more, **options)

    monkeypatch.setattr(Client, "_request", lie)
    follower = Client(Roster.load("roster.toml"))
    follower.update_roster()
    with nullcontext() if lost_from else pytest.raises(Forked):
        assert {entry.payload.sensor for _, entry in islice(follower.follow(), 50)} == {0}
    assert not lost


def test_a_range_proof_gives_the_root_of_each_prefix_that_ends_in_its_range() -> None:
    leaves = [bytes([it]) * 32 for it in range(7)]

    def root(start: int, end: int) -> bytes:
        return range_root(0, leaves[start:end], [], end - start)

    proof = [root(2, 3), root(0, 2), root(6, 7)]
    for size in range(3, 7):
        assert range_root(3, leaves[3:6], proof, 7, size) == root(0, size)


def test_a_nodes_consistency_proofs_tie_each_two_sizes_and_no_other_roots(
    roster: Roster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("TIDEWATCH_ROSTER", "roster.toml")
    report(0, 12)
    client = Client(roster)
    entries = (entry for page in client._pages(0) for entry in page.entries)
    leaves = list(map(leaf_hash, islice(entries, 12)))
    trees = [(size, range_root(0, leaves[:size], [], size)) for size in range(1, 13)]
    for old, new in combinations(trees, 2):
        answer = client._request(client.node, f"/v1/consistency?from={old[0]}&to={new[0]}")
        proof = list(map(bytes.fromhex, answer["proof"]))
        require_prefix(old, new, proof)
        for false in ((old[0], bytes(32)), new), (old, (new[0], bytes(32))):
            with pytest.raises(Invalid):
                require_prefix(*false, proof)
