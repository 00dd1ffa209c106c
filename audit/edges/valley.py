"""Four real nodes on loopback, and what the trials beside this file share. Each takes a program, a seed and
a first port."""

import http.client
import json
import os
import random
import shutil
import struct
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, Self

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from packs import rows_of

PROGRAM, SEED, PORT = os.path.realpath(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
EARLIER = os.path.realpath(os.environ.get("EARLIER", PROGRAM))
Measurement = tuple[int, ...]
dice = random.Random(SEED)
CALLS = [
    "pwrite64",
    "pwrite64",
    "fdatasync",
    "fdatasync",
    "fsync",
    "pread64",
    "ftruncate",
    "rename",
    "fallocate",
    "unlink",
]


def reading(sensor: int, number: int, time_ms: int, *measurements: Measurement) -> bytes:
    """Each measurement is a kind, an exponent and a value."""
    head = struct.pack("<BIQQB", 1, sensor, number, time_ms, len(measurements))
    return head + b"".join(struct.pack("<Bbi", *m) for m in measurements)


def gap(sensor: int, first: int, last: int) -> bytes:
    return struct.pack("<BIQQ", 2, sensor, first, last)


def parse(entry: bytes) -> tuple[int, int, int, list[Measurement]]:
    """The sensor, the last number, the time and the measurements. A gap has no measurements."""
    kind, sensor, first, second = struct.unpack_from("<BIQQ", entry)
    if kind == 2:
        return sensor, second, 0, []
    return sensor, first, second, [struct.unpack_from("<Bbi", entry, 22 + 6 * i) for i in range(entry[21])]


def failing(dice: random.Random, most: int) -> list[str]:
    """What to put before a command so that one kind of call to the disk fails, once or from then on."""
    call, error = dice.choice(CALLS), dice.choice(["EIO", "ENOSPC"])
    when = 1 + dice.randrange(most if call in ("pwrite64", "fdatasync") else 4)
    if call == "pread64":
        error, when = "EIO", when + 2
    fault = f"inject={call}:error={error}:when={when}{dice.choice(['', '+'])}"
    return ["strace", "-D", "-f", "--seccomp-bpf", "-o", "/dev/null", "-e", f"trace={call}", "-e", fault]


class Valley:
    def __init__(self, sensors: int, port: int = PORT, maker: str = PROGRAM) -> None:
        self.dir, self.port = Path(tempfile.mkdtemp(prefix="edges-")), port
        self.nodes: dict[int, subprocess.Popen[Any]] = {}
        self.children: list[subprocess.Popen[Any]] = []
        self.keys: dict[int, Ed25519PrivateKey] = {}
        self.cases: dict[str, int] = {}
        self.broken: list[str] = []
        self.env = {**os.environ, "TIDEWATCH_ROSTER": str(self.dir / "roster.toml")}
        self.run("init", ".", "--sensors", sensors, "--port", port, check=True, executable=maker)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error: object, *_: object) -> None:
        for child in self.children:
            child.kill()
            child.wait()
        print("cases:", self.cases)
        if error or self.broken:
            print(f"FAIL: broke {sorted(set(self.broken))}, with seed {SEED}. The record is in {self.dir}")
            if error is None:
                sys.exit(1)
            return
        shutil.rmtree(self.dir)
        print(f"PASS with seed {SEED}")

    def need(self, holds: object, check: str, what: object) -> bool:
        self.cases[check] = self.cases.get(check, 0) + 1
        if not holds:
            self.broken.append(check)
            if self.broken.count(check) <= int(os.environ.get("SHOWN", 8)):
                print(f"BROKEN {check}: {what}", flush=True)
        return bool(holds)

    def known_issue(self, holds: object, is_no_worse: object, check: str, what: object) -> None:
        """A check that is expected to fail, as docs/known-issues.md says. It must stay within its ceiling."""
        if self.need(is_no_worse, check, what):
            print(f"KNOWN ISSUE{', NOT SEEN' if holds else ''} {check}: {what}", flush=True)

    def run(self, *args: object, **options: Any) -> subprocess.CompletedProcess[str]:
        options = {
            "cwd": self.dir,
            "env": self.env,
            "capture_output": True,
            "text": True,
            "timeout": 60,
            **options,
        }
        return subprocess.run([PROGRAM, *map(str, args)], **options)

    def spawn(
        self,
        log: str,
        *args: object,
        env: Mapping[str, str] = {},
        before: Sequence[str] = (),
        program: str = PROGRAM,
        **options: Any,
    ) -> subprocess.Popen[Any]:
        with open(self.dir / f"{log}.log", "a") as file:
            options = {"cwd": self.dir, "env": {**self.env, **env}, "stdout": file, "stderr": file, **options}
            child = subprocess.Popen([*before, program, *map(str, args)], **options)
        self.children.append(child)
        return child

    def start(self, *nodes: int, **options: Any) -> None:
        for node in nodes:
            self.nodes[node] = self.spawn(
                f"node-{node}", "node", "--config", f"node-{node}/node.toml", **options
            )

    def ready(self, *nodes: int) -> None:
        deadline = time.time() + 40
        while any(self.ask(node, "/readyz")[0] != 200 for node in nodes):
            assert time.time() < deadline, f"nodes {nodes} are not ready"
            time.sleep(0.1)

    def up(self, program: str = PROGRAM) -> None:
        self.start(0, 1, 2, 3, program=program)
        self.ready(0, 1, 2, 3)

    def upgrade(self) -> None:
        if EARLIER != PROGRAM:
            for process in self.nodes.values():
                process.terminate()
                process.wait()
            self.up()

    def preload(self, name: str) -> dict[str, str]:
        """Builds one of the audit's libraries, and returns the environment that loads it."""
        source, library = Path(__file__).parent.parent / f"valley/preload/{name}.c", self.dir / f"{name}.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
        return {"LD_PRELOAD": str(library)}

    def ask(
        self, node: int, path: str, body: object = None, headers: Mapping[str, str] = {}
    ) -> tuple[int, Any]:
        url, fields = (
            f"http://127.0.0.1:{self.port + node}{path}",
            {"Content-Type": "application/json", **headers},
        )
        try:
            try:
                answer = urllib.request.urlopen(
                    urllib.request.Request(url, json.dumps(body).encode() if body else None, fields),
                    timeout=10,
                )
            except urllib.error.HTTPError as refusal:
                answer = refusal
            if answer.status == http.client.UPGRADE_REQUIRED:  # It comes before the API is reached.
                return http.client.UPGRADE_REQUIRED, None
            self.network, text = bytes.fromhex(answer.headers["Tidewatch-Network"]), answer.read()
        except (OSError, http.client.HTTPException):
            return 0, None
        return answer.status, json.loads(text) if text.startswith(b"{") else text

    def sign(self, payload: bytes) -> bytes:
        sensor = struct.unpack_from("<I", payload, 1)[0]
        if sensor not in self.keys:
            secret = bytes.fromhex((self.dir / f"sensors/{sensor}.key").read_text())
            self.keys[sensor] = Ed25519PrivateKey.from_private_bytes(secret)
        return payload + bytes(self.keys[sensor].sign(b"\x11tidewatch/1/entry" + self.network + payload))

    def save(self, payloads: list[bytes], nodes: Sequence[int] = range(4)) -> Any:
        """Returns the last answer."""
        for at in range(0, len(payloads), 64):
            body, deadline = (
                {"entries": [self.sign(p).hex() for p in payloads[at : at + 64]]},
                time.time() + 40,
            )
            while (answer := self.ask(random.choice(nodes), "/v1/entries", body))[0] != 200:
                assert answer[0] not in (400, 422) and time.time() < deadline, answer
                time.sleep(0.05)
        return answer[1]

    def log(self) -> list[bytes]:
        """Each gap and reading. A packed reading is laid out as if it had been signed alone."""
        return [row for entry in self.by_index().values() for row in rows_of(entry)]

    def by_index(self) -> dict[int, bytes]:
        text = self.run("tail", "--from", 0, "--once", "--json", check=True).stdout
        return {
            int(line["index"]): bytes.fromhex(line["entry"]) for line in map(json.loads, text.splitlines())
        }
