"""The client against nodes that say what they like."""

import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import count, islice
from threading import Event, Thread, Timer

import pytest

from tidewatch import Client, Entry
from tidewatch.proofs import Seal
from tidewatch.witnesses import Window


@pytest.fixture
def answers(roster):
    """What each node answers to anything, by id, for the test to fill in. All count as signed."""
    roster.verify_word = lambda *_: None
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


def last(receipt, voted=0):
    return {"receipt": receipt, "round": 0, "voted": voted, "signature": "01" * 64}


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
    true, ended, lags = vectors["receipts"][0], Event(), iter([5000])
    client = Client(roster, node=0, patience=60)
    *liars, correct = islice(client._order, 3)
    answers.update({node: lambda: ended.wait(20) for node in liars})
    answers[correct] = lambda: {**saved(true), "lag_ms": next(lags, 300)}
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


def test_a_slow_log_gets_one_copy_of_an_entry(roster, vectors, answers, monkeypatch):
    monkeypatch.setattr("tidewatch.hedges._PAUSE_S", 60)
    roster.urls = [f"{roster.urls[0][:-1]}{node}" for node in range(25)]
    true, surveyed, paths = vectors["receipts"][0], Event(), []
    answers.update({node: {"lag_ms": 5000} for node in range(1, 25)})
    answers[0] = lambda: surveyed.wait(60) and saved(true)
    client = Client(roster, node=0, patience=60)
    request = client._request

    def note(node, path, *rest):
        answer = request(node, path, *rest)
        paths.append(path)
        if len(paths) == 8:
            surveyed.set()
        return answer

    client._request = note
    client.submit(Entry.from_hex(true["entry"]))
    assert (paths.count("/v1/lag"), len(paths), client.node) == (7, 9, 0)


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


def test_the_last_number_is_the_highest_that_is_proven(roster, vectors, answers):
    receipts = vectors["receipts"]
    answers.update({node: last(None) for node in range(6)})
    answers.update({6: last(receipts[1]), 7: last(receipts[4]), 8: last(receipts[3])})
    assert Client(roster, node=0).last_number(0) == 2


def test_liars_cannot_give_the_last_number_by_being_the_only_ones_to_answer(roster, answers):
    roster.urls = [f"{roster.urls[0][:-1]}{node}" for node in range(100)]
    roster.quorum = 67
    answers.update({node: last(None) for node in range(1, 100, 3)})
    with pytest.raises(TimeoutError):
        Client(roster, timeout=2).last_number(0)
    answers.update({node: last(None) for node in range(0, 100, 3)})
    assert Client(roster).last_number(0) == 0


def test_liars_and_nodes_that_are_cut_off_cannot_give_the_last_number(roster, answers):
    roster.urls = [f"{roster.urls[0][:-1]}{node}" for node in range(100)]
    roster.quorum = 67
    answers.update({node: last(None) for node in range(66)})
    with pytest.raises(TimeoutError):
        Client(roster, timeout=0).last_number(0)


def test_the_last_number_waits_for_the_seals_that_nodes_have_voted_for(roster, vectors, answers):
    def starved():
        shown = iter([last(None, voted=5)])
        return lambda: next(shown, {**last(vectors["receipts"][4], voted=9), "round": 5})

    answers.update({node: starved() for node in range(10)})
    assert Client(roster).last_number(0) == 2


def test_a_last_number_that_is_not_signed_for_this_question_is_not_believed(roster, answers):
    del roster.verify_word
    answers.update({node: last(None) for node in range(len(roster.urls))})
    with pytest.raises(TimeoutError, match="not signed for this question"):
        Client(roster, timeout=0).last_number(0)


def test_a_quorum_is_not_asked_all_at_once_while_answers_are_slow(roster, answers):
    roster.urls = [f"{roster.urls[0][:-1]}{node}" for node in range(100)]
    roster.quorum = 67
    asked, link = [], Event()

    def slow():
        asked.append(link.is_set())
        link.wait()
        return last(None)

    answers.update(dict.fromkeys(range(100), slow))
    Timer(1, link.set).start()
    assert Client(roster).last_number(0) == 0
    assert asked.count(False) <= 16


def test_the_window_opens_on_a_link_where_no_answer_is_quick():
    window, under_way, most = Window(quick_s=0.1), set(), []

    def ask(node):
        with window.place():
            under_way.add(node)
            most.append(len(under_way))
            time.sleep(0.2)
            under_way.remove(node)

    with ThreadPoolExecutor(150) as pool:
        list(pool.map(ask, range(150)))
    assert max(most) > 16


def test_the_wait_for_the_first_answers_does_not_flood_a_thin_link():
    window, asked, answered = Window(quick_s=0.04), [], Event()

    def ask(node):
        with window.place():
            asked.append(node)
            answered.wait()

    with ThreadPoolExecutor(60) as pool:
        pool.map(ask, range(60))
        time.sleep(0.5)
        under_way = len(asked)
        answered.set()
    assert under_way <= 16


def test_an_end_of_the_log_that_is_not_signed_for_this_question_is_not_believed(roster, vectors, answers):
    del roster.verify_word
    answers.update(
        {node: {**vectors["pages"][0], "from": 99, "entries": [], **last(None)} for node in range(10)}
    )
    with pytest.raises(TimeoutError):
        next(Client(roster, patience=0.3, timeout=1).follow(99))


def test_following_from_past_the_end_is_an_error(roster, vectors, answers):
    answers.update(
        {node: {**vectors["pages"][0], "from": 99, "entries": [], **last(None)} for node in range(10)}
    )
    with pytest.raises(IndexError, match="past the log's end"):
        next(Client(roster, patience=1).follow(99))


def test_a_start_is_not_called_past_the_end_while_liars_may_hold_a_newer_seal(roster, vectors, answers):
    answers.update(
        {node: {**vectors["pages"][0], "from": 99, "entries": [], **last(None, 2**40)} for node in range(10)}
    )
    with pytest.raises(TimeoutError):
        next(Client(roster, patience=0.3, timeout=1).follow(99))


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
    answers.update({node: last(None) for node in range(10)} | {"network": "00" * 32})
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
