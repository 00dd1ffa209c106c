"""What the caller got wrong is said at once, and without repeating a secret."""

import traceback

import pytest

from tidewatch import Client, Entry, Invalid, Kind, Measurement, Receipt, Roster, Sensor

SEED = "8153629407a3c5e1f2b4d6978a0b1c2d3e4f5a6b7c8d9eafb1c3d5e7f9a2b4c6"
PASSWORD = "Xq7wZk2vRp9m"
FIRST_URL = "http://127.0.0.1:17000"


def assert_refused_discreetly(attempt, *arguments):
    with pytest.raises((Invalid, OSError)) as raised:
        attempt(*arguments)
    said = repr(raised.value) + "".join(traceback.format_exception(raised.value))
    assert SEED[:8] not in said and PASSWORD not in said


@pytest.mark.parametrize(
    "content",
    [
        f"{SEED}\n".encode(),
        f"{SEED}\n".encode("utf-8-sig"),
        f"{SEED}\xff".encode("latin-1"),
        f"[{SEED}]\n[{SEED}]\n".encode(),
        f"TIDEWATCH_MQTT=mqtt://gate:{PASSWORD}@broker\n".encode(),
    ],
)
def test_a_secret_file_in_the_wrong_place_is_not_quoted(roster, tmp_path, content):
    (tmp_path / "secret").write_bytes(content)
    assert_refused_discreetly(Roster.load, tmp_path / "secret")
    assert_refused_discreetly(Sensor.load, roster, tmp_path / "secret")


def test_a_secret_in_place_of_an_argument_is_not_repeated(roster, roster_toml):
    assert_refused_discreetly(Roster.load, SEED)
    assert_refused_discreetly(Sensor.load, roster, SEED)
    assert_refused_discreetly(Sensor, roster, SEED)
    assert_refused_discreetly(Entry.from_hex, SEED)
    assert_refused_discreetly(Receipt.from_json, SEED)
    assert_refused_discreetly(Measurement.of, Kind.LEVEL, SEED)
    assert_refused_discreetly(Roster, roster_toml.replace("http://", f"http://gate:{PASSWORD}@"))


@pytest.mark.parametrize(
    ("sound", "unsound"),
    [
        (FIRST_URL, "ftp://127.0.0.1"),
        (FIRST_URL, "127.0.0.1:17000"),
        (FIRST_URL, "http://0.0.0.0:7700"),
        (FIRST_URL, "http://host:0"),
        (FIRST_URL, "http://host:77000"),
        (FIRST_URL, "http://host/?node=1"),
        ('"127.0.0.1:17000"', '"[::]:7700"'),
        ('"127.0.0.1:17000"', '"host:7700"'),
        ('"127.0.0.1:17000"', '"127.0.0.1:17001"'),
        (FIRST_URL, "http://127.0.0.1:17001/"),
        ("gauge-1", "gauge-0"),
        ("gauge-1", ""),
    ],
)
def test_a_roster_that_the_nodes_refuse_is_refused(roster_toml, sound, unsound):
    with pytest.raises(Invalid):
        Roster(roster_toml.replace(sound, unsound))


def test_a_node_sensor_or_index_that_cannot_exist_is_refused(roster):
    client = Client(roster, timeout=0)
    for attempt in (
        lambda: Client(roster, node=len(roster.urls)),
        lambda: client.last_number(len(roster.sensor_keys)),
        lambda: client.last_number(-1),
        lambda: client.watch([0, "weir"]),
        lambda: next(client.follow(-1)),
        lambda: next(client.follow(1.07)),
    ):
        with pytest.raises(Invalid):
            attempt()
