#!/usr/bin/env python3
"""Measures what watching the river costs node 0, while `tidewatch-load` loads a valley and checks its log.

Every node has two rules over all gauges. Further arguments go to `tidewatch-load`.
"""

import argparse
import json
import os
import random
import subprocess
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.request import Request, urlopen

RULES = """sender = "a@b"
rule = [
  { name = "high", kind = "level", above = 3.5, clear = 3.3 },
  { name = "rise", kind = "level", take = "rise", window = "15m", above = 0.5 },
]"""
PAGE = ["page/river.json", "page/hydrograph.json?span_s=604800&sensor={}"]
EVERYTHING = [*PAGE, "metrics/river", "v1/gauges"]


def processor_seconds(folder: Path) -> float:
    return sum(map(int, (folder / "stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")


def watch(args: argparse.Namespace, began: float, times: dict[str, list[float]]) -> None:
    """One viewer asks as the page does. Several ask for everything, without a pause."""
    while time.monotonic() < began + args.watch:
        for path in PAGE if args.viewers == 1 else [random.choice(EVERYTHING)]:
            url = f"http://127.0.0.1:{args.port}/{path.format(random.randrange(4000))}"
            asked = time.monotonic()
            with urlopen(Request(url, headers={"Cache-Control": "max-stale"})) as answer:
                body = answer.read()
            times[path.split("?")[0]].append(time.monotonic() - asked)
            if path == PAGE[0] and args.viewers == 1:
                river = json.loads(body)
                if river["rules"][0]["answer"] != "alert":
                    raise SystemExit("a sixth of the gauges are high, and the page has no alert")
                if not river["is_reading_back"]:
                    times.setdefault("reading back", [time.monotonic() - began])
        time.sleep(2 if args.viewers == 1 else 0)


def measure(args: argparse.Namespace, folder: Path) -> None:
    while not (folder / "node-1").exists():
        time.sleep(0.1)
    time.sleep(args.after)
    nodes = [Path("/proc", (folder / f"node-{id}").read_text().strip()) for id in (0, 1)]
    before, began = [processor_seconds(node) for node in nodes], time.monotonic()
    times: dict[str, list[float]] = defaultdict(list)
    with ThreadPoolExecutor(args.viewers + 1) as pool:
        viewers = [pool.submit(watch, args, began, times) for _ in range(args.viewers)]
        time.sleep(args.watch)
        for id, node in enumerate(nodes):
            cores = (processor_seconds(node) - before[id]) / args.watch
            megabytes = int((node / "statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") / 1e6
            print(f"node {id}: {cores:.3f} cores, {megabytes:.0f} MB")
        for viewer in viewers:
            viewer.result()
    for name, taken in times.items():
        print(f"{name}: {len(taken)} in {sorted(taken)[len(taken) // 2]:.3f} s, at worst {max(taken):.3f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", type=Path, help="the folder of `tidewatch` and `tidewatch-load`")
    parser.add_argument("--viewers", type=int, default=1)
    parser.add_argument("--after", type=int, default=6, help="seconds of load before the first request")
    parser.add_argument("--watch", type=int, default=12, help="seconds of requests")
    parser.add_argument("--port", type=int, default=21000)
    args, rest = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "rules.toml").write_text(RULES)
        (folder / "node").write_text(
            f'#!/bin/sh\nsed -i \'1i rules = "{folder}/rules.toml"\' "$3"\n'
            f'echo $$ > {folder}/$(basename "${{3%/*}}")\nexec {args.programs.resolve()}/tidewatch "$@"\n'
        )
        (folder / "node").chmod(0o700)
        options = [f"--program={folder}/node", f"--port={args.port}", f"--seconds={args.after + args.watch}"]
        with subprocess.Popen([args.programs / "tidewatch-load", *options, *rest]) as load:
            measure(args, folder)
    raise SystemExit(load.returncode)


if __name__ == "__main__":
    main()
