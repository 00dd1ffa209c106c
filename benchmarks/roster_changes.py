#!/usr/bin/env python3
"""Times changes of the roster on seven real nodes with 4,000 gauges, and a start after many changes.

One gauge sends 100 readings a second meanwhile. The pause is the longest time between two of its receipts.

Usage: roster_changes.py PROGRAM FIRST_PORT
"""

import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from threading import Thread
from typing import IO

NODES, CHANGES = 7, 50


def feed(rows: IO[bytes]) -> None:
    with suppress(BrokenPipeError):
        while rows.write(b"1.25\n"):
            time.sleep(0.01)


def main(program: Path, port: str, folder: Path) -> None:
    receipts: list[float] = []

    def run(*words: str) -> str:
        return subprocess.check_output([program, *words], cwd=folder, stderr=subprocess.DEVNULL, text=True)

    def start(*words: str) -> subprocess.Popen[bytes]:
        pipe, quiet = subprocess.PIPE, subprocess.DEVNULL
        return subprocess.Popen([program, *words], 0, cwd=folder, stdin=pipe, stdout=pipe, stderr=quiet)

    def timed(*words: str) -> float:
        began = time.monotonic()
        run(*words)
        return time.monotonic() - began

    def enact(*proposal: str) -> tuple[float, float]:
        run("roster", *proposal)
        run("roster", "sign", "--key", "holder-0.key", "--yes")
        first, took = len(receipts) - 1, timed("roster", "apply")
        time.sleep(0.5)
        return took, max(after - before for before, after in pairwise([*receipts[first:], time.monotonic()]))

    def give_keys(proposal: str, names: list[str]) -> tuple[float, float]:
        def keygen(name: str) -> str:
            return run("keygen", "sensor", "--key", f"{proposal}-{name}.key", "--name", name)

        with ThreadPoolExecutor(4) as pool:
            (folder / "parts.toml").write_text("".join(pool.map(keygen, names)))
        times = enact(proposal, "parts.toml")
        run("submit", "--roster", "roster.toml", "--key", f"{proposal}-{names[-1]}.key", "level=1")
        return times

    def note(lines: IO[bytes]) -> None:
        for _ in lines:
            receipts.append(time.monotonic())

    run("init", ".", "--nodes", str(NODES), "--sensors", "4000", "--port", port)
    (folder / "gauge.toml").write_text((folder / "roster.toml").read_text())
    processes = [start("node", "--config", f"node-{node}/node.toml") for node in range(NODES)]
    try:
        run("submit", "--roster", "roster.toml", "--key", "sensors/0.key", "level=1")
        gauge = start("gauge", "--roster=gauge.toml", "--key=sensors/0.key", "--spool=spool", "--json")
        processes.append(gauge)
        Thread(target=feed, args=[gauge.stdin], daemon=True).start()
        Thread(target=note, args=[gauge.stdout], daemon=True).start()
        print(f"checking the first roster: {timed('roster', 'check'):.2f} s")
        for count in (1, 4000):
            for turn in range(3):
                names = [f"new-{count}-{turn}-{place}" for place in range(count)]
                steps = {"enrol": give_keys("add", names), "rekey": give_keys("rekey", names)}
                for step, (took, pause) in (steps | {"revoke": enact("revoke", *names)}).items():
                    print(f"{step} {count}: in force in {took:.2f} s, pause {pause:.2f} s", flush=True)
        waits = sorted(enact("revoke", str(gauge))[0] for gauge in range(1, CHANGES + 1))
        print(f"{CHANGES} more changes: median {waits[CHANGES // 2]:.2f} s, longest {waits[-1]:.2f} s")
        print(f"checking the last roster: {timed('roster', 'check'):.2f} s")
        status = Path(f"/proc/{processes[0].pid}/status").read_text()
        print(next(line for line in status.splitlines() if line.startswith("VmHWM")))
    finally:
        for process in processes:
            process.kill()
            process.wait()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(Path(sys.argv[1]).resolve(), sys.argv[2], Path(scratch))
