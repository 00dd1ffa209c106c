"""The package against four real nodes that speak TLS, and limit their readers."""

import re
import socket
import ssl
import subprocess
from pathlib import Path
from threading import Event
from urllib.parse import urlsplit

import pytest
from test_valley import LEVEL, NODES, free_ports, tidewatch

from tidewatch import Client, Invalid, Roster, Sensor
from tidewatch.connections import Dialer

GUIDE = Path(__file__).parents[2] / "docs/tls.md"
KEYS = "tokens = '../tokens'\ntls = { cert = '../tls.pem', key = '../tls.key', client_ca = '../ca.pem' }\n"


@pytest.fixture
def roster(tmp_path, monkeypatch):
    """Of a running valley, with the files that the guide's commands make. Its nodes' host is `localhost`."""
    monkeypatch.chdir(tmp_path)
    tidewatch(f"init . --nodes {NODES} --port {free_ports()}")
    recipe = re.findall(r"```sh\n(.*?)```", GUIDE.read_text(), re.S)[0]
    subprocess.run(["sh", "-ec", recipe.replace("weir.example", "localhost")], check=True)
    path = Path("roster.toml")
    path.write_text(path.read_text().replace("http://127.0.0.1", "https://localhost"))
    nodes = []
    for config in Path().glob("node-*/node.toml"):
        config.write_text(KEYS + config.read_text())
        nodes.append(subprocess.Popen(["tidewatch", "node", "--config", config]))
    yield Roster.load(path)
    for node in nodes:
        node.kill()
        node.wait()


def with_token(roster):
    tls = ssl.create_default_context(cafile="ca.pem")
    tls.verify_flags |= ssl.VERIFY_X509_STRICT  # The default from Python 3.13 on.
    return Client(roster, tls=tls, token=Path("gate.token").read_text())


def test_a_token_or_a_certificate_reads_and_a_stranger_is_told_why_not(roster):
    tls = ssl.create_default_context(cafile="ca.pem")
    receipt = Client(roster, tls=tls).submit(Sensor.load(roster, "sensors/0.key").reading(1, LEVEL))
    assert next(with_token(roster).follow(0))[0] == receipt.index
    for client, why in (
        (Client(roster, timeout=0), "certificate verify failed"),
        (Client(roster, timeout=0, tls=tls), "only with a token"),
        (Client(roster, timeout=0, tls=tls, token="x" * 32), "does not take that token"),
    ):
        with pytest.raises(TimeoutError, match=why):
            client.prove_time(receipt.index)
    tls.load_cert_chain("tls.pem", "tls.key")
    assert Client(roster, tls=tls).last_number(0) == 1


def test_a_silent_name_server_stops_nothing(roster, monkeypatch):
    ended, look_up = Event(), socket.getaddrinfo

    def hang_on_names(host, *rest, **options):
        if host == "localhost":
            ended.wait(90)
            raise socket.gaierror("no answer")
        return look_up(host, *rest, **options)

    monkeypatch.setattr(socket, "getaddrinfo", hang_on_names)
    assert with_token(roster).last_number(0) == 0
    ended.set()


def test_a_token_reads_through_urls_that_a_program_has_set(roster):
    listed = roster.urls[2]
    for url in listed, listed + "/":
        roster.urls = [url]
        assert with_token(roster).last_number(0) == 0


def test_each_node_is_shown_another_form_of_the_token():
    dialer, url = Dialer(None, "x" * 32), urlsplit("https://weir.example")
    shown = {dialer.authorization(url, bytes([node]) * 32)["Authorization"] for node in range(2)}
    assert len(shown) == 2
    assert "xx" not in str(shown)


def test_a_token_is_not_sent_in_the_clear_or_repeated():
    dialer = Dialer(None, "x" * 32)
    for url, is_sent in ("https://weir.example", True), ("http://[::1]", True), ("http://192.0.2.7", False):
        assert bool(dialer.authorization(urlsplit(url), bytes(32))) == is_sent
    for bad in "a1" * 32, "hunter2", "x" * 20 + "\nHost: y":
        with pytest.raises(Invalid) as refusal:
            Dialer(None, bad)
        assert bad[:7] not in str(refusal.value)
