"""Four real nodes on loopback, and what the trials beside this file share. Each takes a program, a seed and a first port."""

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
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

PROGRAM, SEED, PORT = os.path.realpath(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
EARLIER = os.environ.get("EARLIER", PROGRAM)
dice = random.Random(SEED)
CALLS = ["pwrite64", "pwrite64", "fdatasync", "fdatasync", "fsync", "pread64", "ftruncate", "rename", "fallocate", "unlink"]


def reading(sensor, number, time_ms, *measurements):
    """Each measurement is a kind, an exponent and a value."""
    head = struct.pack("<BIQQB", 1, sensor, number, time_ms, len(measurements))
    return head + b"".join(struct.pack("<Bbi", *m) for m in measurements)


def gap(sensor, first, last):
    return struct.pack("<BIQQ", 2, sensor, first, last)


def parse(entry):
    """The sensor, the last number, the time and the measurements. A gap has neither of the last two."""
    kind, sensor, first, second = struct.unpack_from("<BIQQ", entry)
    if kind == 2:
        return sensor, second, None, None
    return sensor, first, second, [struct.unpack_from("<Bbi", entry, 22 + 6 * i) for i in range(entry[21])]


def failing(dice, most):
    """What to put before a command so that one kind of call to the disk fails, once or from then on."""
    call, error = dice.choice(CALLS), dice.choice(["EIO", "ENOSPC"])
    when = 1 + dice.randrange(most if call in ("pwrite64", "fdatasync") else 4)
    fault = f"inject={call}:error={'EIO' if call == 'pread64' else error}:when={when + 2 * (call == 'pread64')}{dice.choice(['', '+'])}"
    return ["strace", "-D", "-f", "--seccomp-bpf", "-o", "/dev/null", "-e", f"trace={call}", "-e", fault]


class Valley:
    def __init__(self, sensors, port=PORT):
        self.dir, self.port = Path(tempfile.mkdtemp(prefix="edges-")), port
        self.nodes, self.children, self.keys, self.cases, self.broken = {}, [], {}, {}, []
        self.env = {**os.environ, "TIDEWATCH_ROSTER": str(self.dir / "roster.toml")}
        self.run("init", ".", "--sensors", sensors, "--port", port, check=True)

    def __enter__(self):
        return self

    def __exit__(self, error, *_):
        for child in self.children:
            child.kill()
            child.wait()
        print("cases:", self.cases)
        if error or self.broken:
            print(f"FAIL: broke {sorted(set(self.broken))}, with seed {SEED}. The record is in {self.dir}")
            return error is None and sys.exit(1)
        shutil.rmtree(self.dir)
        print(f"PASS with seed {SEED}")

    def need(self, holds, check, what):
        self.cases[check] = self.cases.get(check, 0) + 1
        if not holds:
            self.broken.append(check)
            if self.broken.count(check) <= int(os.environ.get("SHOWN", 8)):
                print(f"BROKEN {check}: {what}", flush=True)
        return holds

    def run(self, *args, **options):
        options = {"cwd": self.dir, "env": self.env, "capture_output": True, "text": True, "timeout": 60, **options}
        return subprocess.run([PROGRAM, *map(str, args)], **options)

    def spawn(self, log, *args, env={}, before=(), program=PROGRAM, **options):
        with open(self.dir / f"{log}.log", "a") as file:
            options = {"cwd": self.dir, "env": {**self.env, **env}, "stdout": file, "stderr": file, **options}
            child = subprocess.Popen([*before, program, *map(str, args)], **options)
        self.children.append(child)
        return child

    def start(self, *nodes, **options):
        for node in nodes:
            self.nodes[node] = self.spawn(f"node-{node}", "node", "--config", f"node-{node}/node.toml", **options)

    def ready(self, *nodes):
        deadline = time.time() + 40
        while any(self.ask(node, "/readyz")[0] != 200 for node in nodes):
            assert time.time() < deadline, f"nodes {nodes} are not ready"
            time.sleep(0.1)

    def up(self):
        self.start(0, 1, 2, 3)
        self.ready(0, 1, 2, 3)

    def preload(self, name):
        """Builds the library of that name from this folder, and returns the environment that loads it."""
        source, library = Path(__file__).with_name(f"{name}.c"), self.dir / f"{name}.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
        return {"LD_PRELOAD": str(library)}

    def ask(self, node, path, body=None, headers={}):
        url, headers = f"http://127.0.0.1:{self.port + node}{path}", {"Content-Type": "application/json", **headers}
        try:
            try:
                answer = urllib.request.urlopen(urllib.request.Request(url, body and json.dumps(body).encode(), headers), timeout=10)
            except urllib.error.HTTPError as refusal:
                answer = refusal
            self.network, text = bytes.fromhex(answer.headers["Tidewatch-Network"]), answer.read()
        except (OSError, http.client.HTTPException):
            return 0, None
        return answer.status, json.loads(text) if text.startswith(b"{") else text

    def sign(self, payload):
        sensor = struct.unpack_from("<I", payload, 1)[0]
        if sensor not in self.keys:
            secret = bytes.fromhex((self.dir / f"sensors/{sensor}.key").read_text())
            self.keys[sensor] = Ed25519PrivateKey.from_private_bytes(secret)
        return payload + self.keys[sensor].sign(b"\x11tidewatch/1/entry" + self.network + payload)

    def save(self, payloads, nodes=range(4)):
        """Returns the last answer."""
        for at in range(0, len(payloads), 64):
            body, deadline = {"entries": [self.sign(p).hex() for p in payloads[at : at + 64]]}, time.time() + 40
            while (answer := self.ask(random.choice(nodes), "/v1/entries", body))[0] != 200:
                assert answer[0] not in (400, 422) and time.time() < deadline, answer
                time.sleep(0.05)
        return answer[1]

    def log(self):
        return list(self.by_index().values())

    def by_index(self):
        text = self.run("tail", "--from", 0, "--once", "--json", check=True).stdout
        return {line["index"]: bytes.fromhex(line["entry"]) for line in map(json.loads, text.splitlines())}
