#!/usr/bin/env python3
"""Times changes of the roster on seven real nodes with 4,000 gauges, and a start after many changes.

Usage: roster_changes.py PROGRAM FIRST_PORT
"""

import subprocess
import sys
import tempfile
import time
from pathlib import Path

NODES, CHANGES = 7, 50


def main(program: Path, port: str, folder: Path) -> None:
    def run(*words: str) -> str:
        return subprocess.check_output([program, *words], cwd=folder, stderr=subprocess.DEVNULL, text=True)

    def timed(*words: str) -> float:
        began = time.monotonic()
        run(*words)
        return time.monotonic() - began

    def enact(*proposal: str) -> float:
        run("roster", *proposal)
        run("roster", "sign", "--key", "holder-0.key", "--yes")
        return timed("roster", "apply")

    def enrol(names: list[str]) -> float:
        parts = [run("keygen", "sensor", "--key", f"{name}.key", "--name", name) for name in names]
        (folder / "parts.toml").write_text("".join(parts))
        took = enact("add", "parts.toml")
        run("submit", "--roster", "roster.toml", "--key", f"{names[-1]}.key", "level=1")
        return took

    run("init", ".", "--nodes", str(NODES), "--sensors", "4000", "--port", port)
    commands = ([str(program), "node", "--config", f"node-{node}/node.toml"] for node in range(NODES))
    nodes = [subprocess.Popen(command, cwd=folder, stderr=subprocess.DEVNULL) for command in commands]
    try:
        run("submit", "--roster", "roster.toml", "--key", "sensors/0.key", "level=1")
        print(f"checking the first roster: {timed('roster', 'check'):.2f} s")
        for count in (1, 1000):
            for turn in range(3):
                names = [f"new-{count}-{turn}-{place}" for place in range(count)]
                enrolled, revoked = enrol(names), enact("revoke", *names)
                print(f"{count} gauges: enrolled in {enrolled:.2f} s, revoked in {revoked:.2f} s")
        waits = sorted(enact("revoke", str(gauge)) for gauge in range(1, CHANGES + 1))
        print(f"{CHANGES} more changes: median {waits[CHANGES // 2]:.2f} s, longest {waits[-1]:.2f} s")
        print(f"checking the last roster: {timed('roster', 'check'):.2f} s")
        status = Path(f"/proc/{nodes[0].pid}/status").read_text()
        print(next(line for line in status.splitlines() if line.startswith("VmHWM")))
    finally:
        for node in nodes:
            node.kill()
            node.wait()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(Path(sys.argv[1]).resolve(), sys.argv[2], Path(scratch))
