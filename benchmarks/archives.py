#!/usr/bin/env python3
"""Times each use of an archive on four real nodes with a made-up history, or soaks them under a retention.

    cargo build --release -p tidewatch -p tidewatch-archive --bin tidewatch --example history
    benchmarks/archives.py target/release FOLDER --entries 4000000 --soak 600

For a soak, the history is dated so that its entries come of age at the rate at which new ones arrive.
"""

import argparse
import hashlib
import json
import os
import shutil
import subprocess
import time
import urllib.request
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

RATE = 2000
DAY = 86_400


class Bench:
    def __init__(self, port: int, stack: ExitStack) -> None:
        self.port, self.stack = port, stack

    def run(self, words: str) -> bytes:
        return subprocess.run(["tidewatch", *words.split()], check=True, capture_output=True).stdout

    def timed(self, name: str, entries: int, words: str, out: str = "out") -> str:
        """Prints what a command takes, and returns a digest of its output."""
        with open(out, "wb") as output, open("err", "wb") as errors:
            began = time.monotonic()
            child = subprocess.Popen(["tidewatch", *words.split()], stdout=output, stderr=errors)
            _, status, usage = os.wait4(child.pid, 0)
        wall, cpu = time.monotonic() - began, usage.ru_utime + usage.ru_stime
        assert status == 0, Path("err").read_text()
        each = (
            f" {1e6 * wall / entries:5.2f} us an entry, {1e6 * cpu / entries:5.2f} of CPU," if entries else ""
        )
        print(f"{name:22} {wall:6.2f} s,{each} {usage.ru_maxrss >> 10} MB", flush=True)
        with open(out, "rb") as written:
            return hashlib.file_digest(written, "sha256").hexdigest()

    def start(self, words: str) -> subprocess.Popen[bytes]:
        with open("diary", "ab") as diary:
            command = ["tidewatch", *words.split()]
            child = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=diary)
        self.stack.callback(child.wait)
        self.stack.callback(child.kill)
        return child

    def status(self, node: int) -> Any:
        with urllib.request.urlopen(f"http://127.0.0.1:{self.port + node}/v1/status", timeout=20) as answer:
            return json.load(answer)

    def wait(self, node: int, wanted: Callable[[Any], bool]) -> None:
        while True:
            try:
                if wanted(self.status(node)):
                    return
            except OSError:
                pass
            time.sleep(0.1)


def room(folder: str) -> int:
    return sum(path.stat().st_blocks * 512 for path in Path(folder).rglob("*"))


def is_healthy(status: Any) -> bool:
    return bool(status["condition"] == "healthy")


def alone(bench: Bench, entries: int) -> str:
    print(f"{room('north') / entries:.1f} bytes an entry")
    bench.timed("audit", entries, "audit north")
    exported = bench.timed("export", entries, "archive export --format csv north")
    bench.timed("export one gauge", entries, "archive export --sensor 7 --format csv north")
    for node in range(4):
        shutil.rmtree(f"node-{node}/data")
    bench.run("restore propose north")
    bench.run("roster sign --key holder-0.key --yes")
    for node in range(4):
        bench.timed("restore", entries, f"restore node -c node-{node}/node.toml north", f"vote-{node}")
    bench.run("restore seal vote-0 vote-1 vote-2")
    return exported


def soak(bench: Bench, seconds: int) -> None:
    gauges = [bench.start(f"gauge --key sensors/{n}.key --spool spool-{n}").stdin for n in range(8)]
    began = time.monotonic()
    for tick in range(10 * seconds + 1):
        for gauge in filter(None, gauges):
            gauge.write(b"level=1.25\n" * (RATE // 80))
            gauge.flush()
        if tick % 300 == 0:
            status = bench.status(0)
            sizes = f"{status['log_size']} entries, floor {status['retention']['floor']}"
            print(f"{time.monotonic() - began:4.0f} s: {sizes}, {room('node-0/data') >> 20} MiB", flush=True)
        time.sleep(max(0, began + tick / 10 - time.monotonic()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", type=Path)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--entries", type=int, default=4_000_000)
    parser.add_argument("--soak", type=int, default=0, help="seconds")
    parser.add_argument("--port", type=int, default=17_000)
    options = parser.parse_args()
    programs, entries = options.programs.resolve(), options.entries
    os.environ.update(PATH=f"{programs}:{os.environ['PATH']}", TIDEWATCH_ROSTER="roster.toml")
    options.folder.mkdir()
    os.chdir(options.folder)
    with ExitStack() as stack:
        bench = Bench(options.port, stack)
        bench.run(f"init . --sensors 4000 --port {options.port}")
        # Without a soak all of it is old.
        start = int(time.time()) - DAY - (0 if options.soak else DAY // 2)
        subprocess.run([programs / "examples/history", ".", str(entries), str(start), "north"], check=True)
        exported = alone(bench, entries)

        nodes = [bench.start(f"node -c node-{node}/node.toml") for node in range(4)]
        for node in range(4):
            bench.wait(node, is_healthy)
        bench.timed("copy from nodes", entries, "archive copy --once south")
        digest = bench.timed("tail from disks", entries, "tail --from 0 --once --format csv")
        assert digest == exported
        question = "history 7 --since 3d --format csv"
        answer = bench.timed("history from disks", 0, question)

        for port, name in enumerate(["north", "south"], options.port + 4):
            part = bench.run(f"keygen archive --key {name}.key --name {name} --http http://127.0.0.1:{port}")
            Path(f"{name}.toml").write_bytes(part)
            bench.start(f"archive copy --key {name}.key --http 127.0.0.1:{port} {name}")
        bench.run("roster set-retention --keep-days 1 north.toml south.toml")
        bench.run("roster sign --key holder-0.key --yes")
        bench.run("roster apply")

        nodes[3].kill()
        nodes[3].wait()
        shutil.rmtree("node-3/data")
        began = time.monotonic()
        bench.start("node -c node-3/node.toml")
        bench.wait(3, is_healthy)
        floor = bench.status(3)["retention"]["floor"]
        print(f"a blank node votes after {time.monotonic() - began:.1f} s, from index {floor}")
        if options.soak:
            return soak(bench, options.soak)
        for node in range(3):
            bench.wait(node, lambda status: status["retention"]["floor"] >= floor * 0.9)
        for _ in range(3):
            assert answer == bench.timed("history from archives", 0, question)
        assert digest == bench.timed("tail from archives", entries, "tail --from 0 --once --format csv")
        for share in 0.1, 0.3, 0.6:
            bench.timed("an archived receipt", 0, f"receipt --wait 0s {int(share * floor)}")
        bench.run("archive copy --once north")

    bench.run("restore propose north")
    bench.run("roster sign --key holder-0.key --yes")
    shutil.rmtree("node-0/data")
    bench.timed("restore, two archives", 0, "restore node -c node-0/node.toml north --also south")


if __name__ == "__main__":
    main()
