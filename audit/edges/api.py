"""P43, P52, P60, P61 and P86. A stranger sends mangled HTTP and CoAP while readings are saved. Every answer
must fit /openapi.json, no unproved address may get more than it sent, and the nodes must go on. With ECHO=1
it takes 21 minutes."""

import http.client
import json
import os
import re
import socket
import struct
import time
from typing import Any

import jsonschema
from valley import PORT, Valley, dice, gap, reading

EDGES: list[Any] = [
    0,
    1,
    2,
    3,
    511,
    512,
    513,
    2048,
    2049,
    2**31,
    2**32 - 1,
    2**32,
    2**63 - 1,
    2**63,
    2**64 - 1,
    2**64,
    -1,
    "",
    "x",
    "1e3",
    "%00",
]
ECHO = 252


def mangle(sound: bytes) -> bytes:
    data = bytearray(sound)
    for _ in range(dice.choice([0, 1, 1, 2, 9])):
        at = dice.randrange(len(data) + 1)
        data[at : at + dice.choice([0, 1, 1, 1, 8, 999])] = dice.choice(
            [b"", b"\xff", b"\0", b"\xff" * 8, dice.randbytes(1)]
        )
    return bytes(data)


def maybe_mangle(sound: bytes) -> bytes:
    return mangle(sound) if dice.randrange(3) == 2 else sound


def edge() -> int:
    return int(dice.choice(EDGES[:15] + [dice.randrange(300)] * 9))


def value(name: str) -> object:
    return dice.choice(
        [dice.randbytes(32).hex()] * 9 + EDGES[:2] if name == "nonce" else EDGES + EDGES[:4] * 5
    )


def odd_entry() -> bytes:
    sensor = dice.randrange(1, 4)
    values = [
        (dice.randrange(256), dice.choice([-128, 0, 127]), dice.choice([-(2**31), 0, 2**31 - 1]))
    ] * dice.choice([1, 1, 16])
    return valley.sign(
        dice.choice([reading(sensor, edge(), edge(), *values), gap(sensor, *sorted([edge(), edge()]))])
    )


def ask_http() -> None:
    path, methods = dice.choice(list(spec["paths"].items()))
    method, operation = dice.choice(list(methods.items()))
    names = [
        p["name"]
        for p in operation.get("parameters", [])
        if p["in"] == "query" and p["name"] != "wait_ms" and dice.random() < 0.85
    ]
    url = (
        re.sub(r"{(\w+)}", lambda m: str(value(m[1])) or "0", path)
        + "?"
        + "&".join(f"{n}={value(n)}" for n in names)
    )
    body = None
    if method == "post":
        entries = [maybe_mangle(odd_entry()).hex() for _ in range(dice.choice([0, 1, 1, 1, 3, 64, 65]))]
        url, body = url + "wait_ms=0", maybe_mangle(json.dumps({"entries": entries}).encode())
    link = http.client.HTTPConnection("127.0.0.1", PORT, timeout=8)
    link.request(method.upper(), url, body, {"Content-Type": "application/json"})
    answer = link.getresponse()
    about, kind = f"{answer.status} to {url}", answer.headers.get_content_type()
    valley.need(
        answer.headers["Tidewatch-Network"] and (answer.status != 503 or answer.headers["Retry-After"]),
        "well-formed",
        about,
    )
    described = operation["responses"].get(str(answer.status)) or operation["responses"].get("default")
    if valley.need(described, "as-described", about) and kind == "application/json":
        schema = {
            **described.get("content", {}).get(kind, {}).get("schema", {"not": {}}),
            "components": spec["components"],
        }
        error = next(jsonschema.Draft202012Validator(schema).iter_errors(json.loads(answer.read())), None)
        valley.need(error is None, "as-described", f"{about}: {str(error)[:300]}")
    link.close()


def request(path: bytes, payload: bytes, echo: bytes = b"") -> bytes:
    option = (
        bytes([0xD0 | min(len(echo), 13), ECHO - 11 - 13] + [len(echo) - 13] * (len(echo) > 12)) + echo
        if echo
        else b""
    )
    return (
        struct.pack(">BBH", 0x40, 2, dice.randrange(65536))
        + bytes([0xB0 | len(path)])
        + path
        + option
        + b"\xff"
        + payload
    )


def exchange(link: socket.socket, datagram: bytes, patience: float) -> bytes:
    link.settimeout(patience)
    link.sendto(datagram, ("127.0.0.1", PORT + 5))
    try:
        return link.recv(2000)
    except TimeoutError:
        return b""


def echo_of(reply: bytes) -> bytes:
    """The Echo is the only option of a 4.01."""
    length = reply[4] & 15
    return reply[6 : 6 + length] if length < 13 else reply[7 : 20 + reply[6]]


def ask_coap(proved: socket.socket, echo: bytes) -> None:
    payload = dice.choice(
        [
            odd_entry(),
            odd_entry() + odd_entry(),
            bytes([0x80 | dice.randrange(128), 0, 0]) + dice.randbytes(67),
        ]
    )
    path = dice.choice([b"e", b"r", b"w", b"l", b""])
    proved.sendto(mangle(request(path, payload, echo)), ("127.0.0.1", PORT + 5))
    with socket.socket(type=socket.SOCK_DGRAM) as stranger:
        sent = mangle(request(path, payload, dice.choice([b"", echo])))[
            : dice.choice([999, 999, dice.randrange(30)])
        ]
        got = exchange(stranger, sent, 0.005)
        valley.need(len(got) <= len(sent), "coap-no-more", f"{got.hex()} for {sent.hex()}")


with Valley(4) as valley:
    config = valley.dir / "node-0/node.toml"
    config.write_text(f'coap = "127.0.0.1:{PORT + 5}"\n' + re.sub(r"(?m)^coap.*", "", config.read_text()))
    valley.up()
    spec, first = valley.ask(0, "/openapi.json")[1], reading(0, 1, 0, (1, 0, 1))
    valley.save([first])
    gauge, proved = socket.socket(type=socket.SOCK_DGRAM), socket.socket(type=socket.SOCK_DGRAM)
    gauge.bind(("127.0.0.9", 0))
    own, echo = (echo_of(exchange(link, request(b"r", valley.sign(first)), 3)) for link in (gauge, proved))
    given_at, number = time.time(), 1
    while time.time() < given_at + 45:
        for _ in range(20):
            ask_http()
            ask_coap(proved, echo)
        number += 1
        entry, began = valley.sign(reading(0, number, 0, (1, 0, 1))), time.time()
        while exchange(gauge, request(b"r", entry, own), 2)[4:6] != b"\xff\x02" and time.time() < began + 10:
            time.sleep(0.05)
        valley.need(time.time() < began + 3, "timely", f"a CoAP gauge waited {time.time() - began:.1f} s")
    for age, code in [(595, 0x44), (1205, 0x81)] if os.environ.get("ECHO") else []:
        time.sleep(given_at + age - time.time())
        got = exchange(gauge, request(b"r", valley.sign(first), own), 3)
        valley.need(got[1] == code, "coap-no-more", f"code {got[1]:x} for an Echo that is {age} s old")
    valley.need(all(node.poll() is None for node in valley.nodes.values()), "stays-up", "a node has ended")
    valley.need(b"panicked" not in (valley.dir / "node-0.log").read_bytes(), "stays-up", "a panic")
    valley.need(valley.run("audit", "--node", "0,1,2,3").returncode == 0, "true-tools", "the audit failed")
