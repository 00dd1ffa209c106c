"""The client against nodes that say what they like."""

import json
import socket
import time
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import count, islice
from threading import Event, Thread

import pytest

from tidewatch import Client, Entry
from tidewatch.errors import RosterWarning
from tidewatch.proofs import FreshnessProof, Seal


@pytest.fixture
def answers(roster):
    """What each node answers to anything, by id, for the test to fill in."""
    answers = {}

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            self.send_response(200)
            if "network" in answers:
                self.send_header("Tidewatch-Network", answers["network"])
            self.end_headers()
            answer = answers.get(int(self.path.split("/")[1]))
            self.wfile.write(json.dumps(answer() if callable(answer) else answer).encode())

        do_POST = do_GET

    class Server(ThreadingHTTPServer):
        request_queue_size = 256

    with Server(("127.0.0.1", 0), Handler) as server:
        roster.urls = [f"http://127.0.0.1:{server.server_port}/{node}" for node in range(len(roster.urls))]
        Thread(target=server.serve_forever, args=[0.01]).start()
        yield answers
        server.shutdown()


def saved(receipt):
    return {"outcomes": [{"state": "saved", **receipt}], "seal": receipt["seal"]}


def waiting(lag_ms):
    return {"outcomes": [{"state": "waiting"}], "seal": None, "lag_ms": lag_ms}


@pytest.fixture
def any_nonce(monkeypatch):
    """Lets every true mark count as fresh, since the vectors cannot hold a nonce that is drawn now."""
    monkeypatch.setattr(FreshnessProof, "verify", lambda proof, roster, _: proof.mark.verify(roster))


@pytest.fixture
def state(marks):
    """The proof of the newest state of a sensor that has entries."""
    return max(marks["state_proofs"], key=lambda proof: (proof["mark"]["index"], proof["state"]["last"]))


def last(state, mark):
    return {"last": 99, "state": state, "fresh": {"steps": [], "mark": mark}}


def end(vectors, start, mark):
    """Both an empty page and a proof of freshness."""
    return {**vectors["pages"][0], "from": start, "entries": [], "steps": [], "mark": mark}


def test_only_a_receipt_for_the_very_entry_is_believed(roster, vectors, answers):
    true = vectors["receipts"][0]
    lies = [saved(case["receipt"]) for case in vectors["false_receipts"]]
    lies += [saved(other) for other in vectors["receipts"][1:]]
    lies += [{"outcomes": [{"state": "refused", "reason": "number_taken", "retry": False}], "seal": None}]
    lies += [None, [], {"outcomes": [7]}, {"outcomes": [{"state": "saved"}], "seal": "x"}, "x" * 2**22]
    entry = Entry.from_hex(true["entry"])
    for lie in lies:
        answers[0] = lie
        with pytest.raises(TimeoutError):
            Client(roster, node=0, timeout=0).submit(entry)
    answers[5] = saved(true)
    client = Client(roster, node=0)
    assert (client.submit(entry).to_json(), client.node) == (true, 5)


@pytest.mark.parametrize("hold_s", [0.8, 60])
def test_liars_in_a_row_do_not_hold_an_entry_up(roster, vectors, answers, hold_s):
    """Each liar sits on the entry for so long. The correct node must be asked before all have let go."""
    roster.urls = [f"{roster.urls[0][:-1]}{node}" for node in range(25)]
    true, ended, let_go = vectors["receipts"][0], Event(), []
    client = Client(roster, node=0, patience=60)
    *liars, correct = islice(client._order, 9)
    answers.update({node: lambda: let_go.append(ended.wait(hold_s)) for node in liars})
    answers[correct] = {**saved(true), "lag_ms": 300}
    asked = []
    request = client._request
    client._request = lambda node, *rest: asked.append((node, len(let_go))) or request(node, *rest)
    try:
        assert (client.submit(Entry.from_hex(true["entry"])).to_json(), client.node) == (true, correct)
    finally:
        ended.set()
    assert next(before for node, before in asked if node == correct) < len(liars)


def test_liars_cannot_hide_the_end_of_a_stall(roster, vectors, answers):
    """The correct node truly says at first that the log is slow. The two liars never let go."""
    roster.urls = [f"{roster.urls[0][:-1]}{node}" for node in range(7)]
    true, ended, stalled = vectors["receipts"][0], Event(), iter([waiting(5000)])
    client = Client(roster, node=0, patience=60)
    *liars, correct = islice(client._order, 3)
    answers.update({node: lambda: ended.wait(20) for node in liars})
    answers[correct] = lambda: next(stalled, {**saved(true), "lag_ms": 300})
    started = time.monotonic()
    try:
        client.submit(Entry.from_hex(true["entry"]))
        assert client.node == correct and time.monotonic() < started + 20
    finally:
        ended.set()


@pytest.mark.parametrize("place", [0, 1])
def test_a_node_whose_request_ended_in_a_stall_is_asked_again(roster, vectors, answers, place):
    """Of the first two nodes, the correct one has no receipt at first. The other never lets go."""
    roster.urls = [f"{roster.urls[0][:-1]}{node}" for node in range(4)]
    true, ended = vectors["receipts"][0], Event()
    client, stalled = Client(roster, node=0, patience=60), iter([{"outcomes": [{"status": "waiting"}]}])
    correct, liar = client._order[place], client._order[1 - place]
    answers[liar] = lambda: ended.wait(20)
    answers[correct] = lambda: next(stalled, {**saved(true), "lag_ms": 300})
    started = time.monotonic()
    try:
        client.submit(Entry.from_hex(true["entry"]))
        assert client.node == correct and time.monotonic() < started + 20
    finally:
        ended.set()


def test_a_slow_log_gets_few_copies_and_all_marked(roster, vectors, answers):
    """Nodes hold a marked copy unchecked while their logs are slow."""
    roster.urls = [f"{roster.urls[0][:-1]}{node}" for node in range(100)]
    true, asked, stall_ends = vectors["receipts"][0], [], time.monotonic() + 5
    answers.update({node: waiting(60_000) for node in range(1, 100)})
    answers[0] = lambda: waiting(60_000) if time.monotonic() < stall_ends else saved(true)
    client = Client(roster, node=0, patience=60)
    request = client._request
    client._request = lambda node, path, *rest: asked.append((node, path)) or request(node, path, *rest)
    client.submit(Entry.from_hex(true["entry"]))
    asked = [(node, path) for node, path in asked if path != "/v1/roster"]
    assert all(("age_ms" in path) == (node != 0) for node, path in asked)
    assert len({node for node, _ in asked}) <= 1 + 11 and client.node == 0


def test_a_censor_that_hands_over_true_receipts_is_left(roster, vectors, answers):
    """The entry is saved only once a helper has it. The censor is then first with the receipt."""
    true, copied, client = vectors["receipts"][0], Event(), Client(roster, node=0)

    def request(node, path, body=None, hear=None):
        if path == "/v1/roster":
            return {"epoch": 1}
        hear(0.01, False)
        if node != 0:
            time.sleep(0.2)
            copied.set()
            time.sleep(0.2)
        copied.wait(20)
        return saved(true)

    client._request = request
    client.submit(Entry.from_hex(true["entry"]))
    assert client.node != 0


def test_following_moves_past_false_and_withheld_pages(roster, vectors, answers):
    true = vectors["pages"][0]
    for lie in [{**true, "entries": true["entries"][::-1]}, {**true, "entries": []}, vectors["pages"][1]]:
        answers.update({0: lie, 5: true})
        followed = islice(Client(roster, node=0).follow(), 7)
        assert [(index, bytes(entry).hex()) for index, entry in followed] == list(enumerate(true["entries"]))


def test_following_times_out_on_an_old_seal(roster, vectors, answers):
    answers[0] = {**vectors["pages"][0], "from": 7, "entries": []}
    with pytest.raises(TimeoutError):
        next(Client(roster, node=0, patience=0.5, timeout=0).follow(7))


def test_the_last_number_is_the_sealed_one(roster, marks, answers, state, any_nonce):
    others = [proof for proof in marks["state_proofs"] if proof != state]
    raised = {**state, "state": {**state["state"], "last": 99}}
    for lie in [*others, *(case["proof"] for case in marks["false_state_proofs"]), raised, None]:
        answers[0] = last(lie, state["mark"])
        with pytest.raises(TimeoutError):
            Client(roster, node=0, timeout=0).last_number(state["sensor"])
    answers[5] = last(state, state["mark"])
    assert Client(roster, node=0).last_number(state["sensor"]) == state["state"]["last"]


def test_a_client_that_hears_no_quorum_on_its_roster_warns(roster, answers, state, any_nonce):
    answers[0] = last(state, state["mark"])
    with pytest.warns(RosterWarning):
        Client(roster, node=0).last_number(state["sensor"])


def test_a_true_state_from_before_the_nonce_is_not_believed(roster, answers, state, monkeypatch):
    monkeypatch.setattr(FreshnessProof, "verify", lambda *_: None)
    answers[0] = last(state, {**state["mark"], "index": state["mark"]["index"] + 1})
    with pytest.raises(TimeoutError, match="older than the question"):
        Client(roster, node=0, timeout=0).last_number(state["sensor"])


def test_a_last_number_for_another_nonce_is_not_believed_though_all_give_it(roster, answers, state):
    answers.update(dict.fromkeys(range(len(roster.urls)), last(state, state["mark"])))
    with pytest.raises(TimeoutError, match="does not hold this nonce"):
        Client(roster, timeout=2).last_number(state["sensor"])


def test_no_nonce_is_used_twice(roster):
    client, paths = Client(roster, timeout=0.5), []
    client._request = lambda _, path: {} if path == "/v1/roster" else paths.append(path)
    for attempt in 2 * [lambda: client.last_number(0), client.update_roster]:
        with pytest.raises(TimeoutError):
            attempt()
    assert len({path[-64:] for path in paths}) == len(paths) >= 4


def test_an_end_of_the_log_for_another_nonce_is_not_believed(roster, vectors, answers, state):
    answers.update(dict.fromkeys(range(len(roster.urls)), end(vectors, 99, state["mark"])))
    with pytest.raises(TimeoutError):
        next(Client(roster, patience=0.3, timeout=1).follow(99))


def test_following_from_past_the_end_is_an_error(roster, vectors, answers, state, any_nonce):
    answers.update(dict.fromkeys(range(10), end(vectors, 99, state["mark"])))
    with pytest.raises(IndexError, match="past the log's end"):
        next(Client(roster, patience=1).follow(99))


def test_following_leaves_a_node_that_proves_more_than_it_gives(
    roster, vectors, marks, answers, state, any_nonce
):
    true = {"from": 0, "entries": marks["log"], "proof": [], "seal": state["mark"]["seal"]}
    empty = {**true["seal"], "head": {**true["seal"]["head"], "size": 0}}
    answers.update({0: {**end(vectors, 0, state["mark"]), "seal": empty}, 5: true})
    assert next(Client(roster, node=0, patience=1).follow())[0] == 0


def test_following_leaves_a_node_that_replays_old_seals(roster, vectors, answers, monkeypatch):
    monkeypatch.setattr(Seal, "verify", lambda *_: None)  # The vectors have too few seals to replay.
    true, rounds = vectors["pages"][0], count(1)

    def replay():
        head = {**true["seal"]["head"], "round": next(rounds), "size": 0}
        assert head["round"] < 200, "it is still being read"
        time.sleep(0.1)
        return {**true, "entries": [], "seal": {**true["seal"], "head": head}}

    answers.update({node: true for node in range(10)} | {0: replay})
    assert next(Client(roster, node=0, patience=1).follow())[0] == 0
    assert next(rounds) < 200


def test_nodes_with_another_roster_are_called_that(roster, answers):
    answers.update(network="00" * 32)
    with pytest.raises(TimeoutError, match="another roster"):
        Client(roster, timeout=0).last_number(0)


@pytest.mark.parametrize(
    ("opening", "drip"),
    [
        (b"HTTP/1.1 200 OK\r\nx: ", b"x"),
        (b"", b"HTTP/1.1 100 Continue\r\n\r\n"),
        (b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n", b"x: y\r\n"),
    ],
)
def test_following_leaves_a_node_whose_answer_never_ends(roster, vectors, answers, opening, drip):
    drips = iter(range(300))

    def dawdle():
        with listener.accept()[0] as client, suppress(OSError):
            client.sendall(opening)
            for _ in drips:
                client.sendall(drip)
                time.sleep(0.05)

    answers.update({node: vectors["pages"][0] for node in range(10)})
    with socket.create_server(("127.0.0.1", 0)) as listener:
        roster.urls[0] = f"http://127.0.0.1:{listener.getsockname()[1]}"
        Thread(target=dawdle).start()
        assert next(Client(roster, node=0, patience=1).follow())[0] == 0
        assert next(drips, None) is not None, "the client waited until the node gave up"


@pytest.mark.parametrize("lag_ms", [float("nan"), float("inf"), 10**400, -1])
def test_an_answer_whose_lag_is_no_count_of_milliseconds_is_not_taken(roster, vectors, answers, lag_ms):
    true = vectors["receipts"][0]
    answers[0], answers[5] = {**saved(true), "lag_ms": lag_ms}, saved(true)
    client = Client(roster, node=0)
    assert (client.submit(Entry.from_hex(true["entry"])).to_json(), client.node) == (true, 5)
