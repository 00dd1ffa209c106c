#!/usr/bin/env python3
"""Times questions about one gauge on four real nodes with a long log, and checks every answer.

    cargo build --release -p tidewatch -p tidewatch-load -p tidewatch-node --bins --example long_log
    benchmarks/history.py target/release FOLDER --hours 24
    benchmarks/history.py target/release --readers 64

A day takes 17 GB, and FOLDER is used again if it is there. It needs the Python package.
With --readers it gives the wait of 2,000 readings a second instead, without and then with so many
connections that search without pause.
"""

import argparse
import json
import os
import random
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from datetime import UTC, datetime
from functools import partial
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from threading import Thread
from typing import Any
from urllib.request import urlopen

from archives import Bench, is_healthy

GAUGE, HOUR_MS = 7, 3_600_000


def timed(name: str, expected: list[int], ask: Callable[[], Any], read: Callable[[Any], Any] = list) -> None:
    times = []
    for _ in range(3):
        time.sleep(random.uniform(1, 3))
        began, answer = time.monotonic(), ask()
        times.append(f"{time.monotonic() - began:.2f}")
        assert sorted(read(answer)) == expected, name
    print(f"{name:28} {len(expected):6} readings  {' '.join(times)} s", flush=True)


def ask_all_ways(bench: Bench, name: str, dates: dict[int, int], since_ms: int, until_ms: int) -> None:
    from tidewatch import Client, Roster  # type: ignore[import-not-found,unused-ignore]

    def pages() -> list[int]:
        url = f"http://127.0.0.1:{bench.port}/v1/sensors/{GAUGE}/history?since_ms={since_ms}&until_ms={until_ms}"
        found = [json.load(urlopen(url))]
        while found[-1]["next"]:
            found.append(json.load(urlopen(f"{url}&from={found[-1]['next']}")))
        return [it["reading"]["number"] for page in found for it in page["readings"]]

    def write() -> None:
        Path("proof.json").unlink(missing_ok=True)
        bench.run(f"evidence --out proof.json {words}")

    def of_json(text: bytes) -> list[int]:
        return [it["number"] for it in json.loads(text)["gauges"][0]["readings"]]

    def of_csv(text: bytes) -> list[int]:
        return [int(line.split(b",")[3]) for line in text.splitlines()[1:]]

    expected = [number for number, date in dates.items() if since_ms <= date <= until_ms]
    since, until = (datetime.fromtimestamp(ms / 1000, UTC) for ms in (since_ms, until_ms))
    words = f"{GAUGE} --since {since.isoformat()} --until {until.isoformat()}"
    verify, client = partial(bench.run, "verify --json proof.json"), Client(Roster.load("roster.toml"))
    timed(f"{name}, CSV", expected, partial(bench.run, f"history --format csv {words}"), of_csv)
    timed(f"{name}, JSON", expected, partial(bench.run, f"history --json {words}"), of_json)
    timed(f"{name}, evidence", expected, write, lambda _: of_json(verify()))
    timed(f"{name}, verify {Path('proof.json').stat().st_size / 1e6:.1f} MB", expected, verify, of_json)
    timed(f"{name}, API", expected, pages)
    ask = partial(client.history, GAUGE, since, until)
    timed(f"{name}, Python", expected, ask, lambda found: [it.reading.number for it in found.readings])


def questions(programs: Path, folder: Path, port: int, hours: int) -> None:
    if not folder.exists():
        start = subprocess.check_output([programs / "examples/long_log", folder, str(port), str(hours)])
        (folder / "start").write_bytes(start)
    os.chdir(folder)
    start_ms = int(Path("start").read_text())
    numbers, end_ms = range(1, 1800 * hours + 1), start_ms + hours * HOUR_MS
    dates = {it: start_ms + 2000 * it - 250 - (0 if it % 100 else HOUR_MS) for it in numbers}
    with ExitStack() as stack:
        bench = Bench(port, stack)
        for node in range(4):
            bench.start(f"node -c node-{node}/node.toml")
        for node in range(4):
            bench.wait(node, is_healthy)
        share = hours * HOUR_MS // 24
        for name, since, until in ("an hour", 1, 0), ("last night", 15, 3), ("the day", 24, 0):
            ask_all_ways(bench, name, dates, end_ms - since * share, end_ms - until * share)


def under_readers(programs: Path, port: int, readers: int) -> None:
    words = f"--program {programs}/tidewatch --port {port} --seconds 15"
    load, answers = subprocess.Popen([programs / "tidewatch-load", *words.split()]), list[int]()

    def search(node: int) -> None:
        while load.poll() is None:
            with suppress(OSError, HTTPException):
                connection = HTTPConnection("127.0.0.1", port + node)
                while True:
                    path = f"/v1/sensors/{random.randrange(4000)}/history"
                    connection.request("GET", path, headers={"Cache-Control": "max-stale"})
                    answers.append(connection.getresponse().read().count(b'"crests"'))
            time.sleep(0.1)

    for reader in range(readers):
        Thread(target=search, args=[reader % 4], daemon=True).start()
    assert load.wait() == 0
    print(f"with {readers} readers, who got {sum(answers)} answers", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", type=Path)
    parser.add_argument("folder", type=Path, nargs="?", default="target/long-log")
    parser.add_argument("--hours", type=int, default=24)
    parser.add_argument("--readers", type=int)
    parser.add_argument("--port", type=int, default=17_000)
    options = parser.parse_args()
    programs = options.programs.resolve()
    os.environ.update(PATH=f"{programs}:{os.environ['PATH']}", TIDEWATCH_ROSTER="roster.toml")
    if not options.readers:
        return questions(programs, options.folder, options.port, options.hours)
    for readers in 0, options.readers:
        under_readers(programs, options.port, readers)


if __name__ == "__main__":
    main()
