#!/usr/bin/env python3
"""Times the page's requests, and takes its node's peak memory, on a log that `long_log` has laid out.

Usage: page.py PROGRAM FOLDER PORT. Lay the folder out with `long_log FOLDER PORT HOURS SECONDS`.
"""

import json
import os
import re
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from urllib.request import Request, urlopen

RULES = """sender = "a@b"
[[rule]]
name = "high"
kind = "level"
above = 0.2
silent_after = "2h"
[[rule]]
name = "rise"
kind = "level"
take = "rise"
window = "15m"
above = 0.5
silent_after = "2h"
"""
MONTH_S = 30 * 86_400


def get(path: str) -> bytes:
    asked = Request(f"http://127.0.0.1:{sys.argv[3]}/{path}", headers={"Cache-Control": "max-stale"})
    with urlopen(asked, timeout=60) as answer:
        return bytes(answer.read())


def chart(span_s: int) -> bytes:
    parts: list[bytes] = []
    while not parts or not json.loads(parts[-1])["is_whole"]:
        start = f"&from={json.loads(parts[-1])['next']}" if parts else ""
        parts.append(get(f"page/hydrograph.json?sensor=3&span_s={span_s}{start}"))
    return b"".join(parts)


def report(name: str, ask: Callable[[], bytes]) -> None:
    times = []
    for _ in range(5):
        # The node rests between two surveys.
        time.sleep(0.3)
        began = time.monotonic()
        size = len(ask())
        times.append(1000 * (time.monotonic() - began))
    print(f"{name}: median {statistics.median(times):.0f} ms, worst {max(times):.0f} ms, {size // 1000} kB")


def peak(pid: int) -> str:
    kilobytes = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0]
    return f"a peak of {int(kilobytes) * 1024 // 10**6} MB"


def measure(pid: int) -> None:
    while True:
        try:
            if json.loads(get("v1/status"))["condition"] == "healthy":
                break
        except OSError:
            pass
        time.sleep(0.5)
    print(f"before the first look: {peak(pid)}")
    began = time.monotonic()
    while (river := json.loads(get("page/river.json")))["is_reading_back"] or "behind" in str(river["fault"]):
        time.sleep(1)
    answers = [rule["answer"] for rule in river["rules"]]
    print(f"read back in {time.monotonic() - began:.0f} s: {answers}, {river['fault']}, {peak(pid)}")
    report("river", lambda: get("page/river.json"))
    report("shift", lambda: get("page/shift.json"))
    report("shift's CSV", lambda: get("page/shift.csv"))
    report("day's chart", lambda: chart(86_400))
    report("month's chart", lambda: chart(MONTH_S))
    report("month's CSV", lambda: get("v1/series?gauges=3&stat=most&step=900s&since=30d&raw=true"))
    report("receipt", lambda: get("v1/receipts/1000"))
    print(f"at the end: {peak(pid)}")


def main() -> None:
    program, folder = sys.argv[1], Path(sys.argv[2]).absolute()
    (folder / "page.toml").write_text(RULES)
    config = folder / "node-0/node.toml"
    config.write_text('rules = "../page.toml"\n' + re.sub(r"(?m)^rules = .*\n", "", config.read_text()))
    for kept in folder.glob("node-0/data/rules.*"):
        kept.unlink()
    # The nodes' stamps go with the folder, since a later one has the same keys.
    os.environ.update(CACHE_DIRECTORY=f"{folder}/cache", RUNTIME_DIRECTORY=f"{folder}/run")
    with ExitStack() as stack:
        nodes = []
        for config in sorted(folder.glob("node-*/node.toml")):
            command = [program, "node", "--config", str(config)]
            nodes.append(stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL)))
            stack.callback(nodes[-1].terminate)
        measure(nodes[0].pid)


main()
