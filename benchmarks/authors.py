#!/usr/bin/env python3
"""Runs the scenarios in which authors fail under several programs, and prints the results side by side.

Usage: authors.py [--seeds 1..7] [--rows REGEX] [--show cost|tail|seeds] LABEL=PROGRAM[,NAME=VALUE...] ...

Run it in the repository's root. Reports are kept by label, row and seed, so a label alone shows an
earlier run. A cell has the median p99 in seconds, with the worst in brackets. The cost is a node's kB/s,
datagrams/s and CPU ms/s.
"""

import argparse
import json
import os
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from statistics import geometric_mean, mean, median
from typing import Any

Report = dict[str, Any]


@dataclass
class Row:
    """A scenario, the edits that make it quick to run, and the simulator's options."""

    file: str
    keys: dict[str, int] = field(default_factory=dict)
    swaps: dict[str, str] = field(default_factory=dict)
    options: str = ""

    def text(self) -> str:
        text = next(Path("scenarios").rglob(f"{self.file}.toml")).read_text()
        for key, value in self.keys.items():
            text, count = re.subn(rf"(?m)^{key} = \d+", f"{key} = {value}", text, count=1)
            text = text if count else f"{key} = {value}\n{text}"
        for old, new in self.swaps.items():
            assert old in text, (self.file, old)
            text = text.replace(old, new)
        return text


def large(file: str, seconds: int, swaps: dict[str, str], options: str = "") -> Row:
    """The smallest valley that adds up its votes as one of 1,000 does, at the same pace."""
    return Row(file, {"nodes": 130, "sensors": 600, "seconds": seconds, "pace_ms": 200}, swaps, options)


SMALL = """all-far deadly-squall far-call far-ouster false-base in-turn pauses-beside-an-ouster
    pause-then-death pauses-then-death rip rising-hamlet satellite-one satellite-three
    small-foresight small-lurk small-siege small-sniper sudden-satellite thaw"""
LARGE = {
    "survivors": (10, {"at = 8": "at = 3"}),
    "sniper": (15, {"at = 5": "at = 2", "times = 320": "times = 48", "for = 2": "for = 1"}),
    "foresight": (15, {"at = 5": "at = 2", "times = 160": "times = 24", "next:100": "next:30"}),
    "ambush": (18, {"next:333": "next:43", "from = 30": "from = 2"}),
    "siege": (
        15,
        {"nodes = 273": "nodes = 23", "at = 5": "at = 2", "times = 320": "times = 48", "for = 2": "for = 1"},
    ),
}
ROWS = {name: Row(name) for name in SMALL.split()} | {
    "ousted-satellite": Row("far-ouster", swaps={"[150, 150]": "[300, 300]"}),
    "small-ambush": Row("small-ambush", {"seconds": 14}),
    "thin-strikes": Row("thin-strikes"),
    "thin-backlog": Row("thin-backlog"),
    "lean-starve": Row("lean-starve"),
    "large-storm": Row("large-storm"),
}
for name, (seconds, swaps) in LARGE.items():
    ROWS[f"large-{name}"] = large(name, seconds, swaps)
    ROWS[f"full-{name}"] = large(name, seconds, swaps, "--machines 4 --cores 2.5")
    ROWS[f"hard-{name}"] = large(name, seconds, swaps, "--machines 4 --cores 1.7")

for name, seconds, swaps in [("survivors", 7, {"at = 8": "at = 2"}), ("sniper", 10, {"at = 5": "at = 1", "times = 320": "times = 36", "for = 2": "for = 1"}), ("ambush", 12, {"next:333": "next:66", "from = 30": "from = 1"})]:
    ROWS[f"real-{name}"] = Row(name, {"nodes": 199, "seconds": seconds, "pace_ms": 200}, swaps, "--machines 5 --cores " + ("4" if name == "survivors" else "5.5"))


def cell(reports: list[Report], show: str) -> str:
    p99s = [p99(report) for report in reports]
    text = f"{median(p99s):.2f} ({max(p99s):.1f})"
    if show == "seeds":
        text = " ".join(f"{it:.1f}" for it in p99s)
    elif show == "cost":
        text += "; " + ", ".join(f"{it:.0f}" for it in cost(reports))
    elif show in ("tail", "median"):
        parts = [report["breakdown"][show] for report in reports if "breakdown" in report] or [{}]
        causes = sorted(((mean(part[cause] for part in parts), cause) for cause in parts[0]), reverse=True)
        text += " " + ", ".join(f"{cause} {ms:.0f}" for ms, cause in causes[:4])
    broken = {promise for it in reports for promise, held in it["promises"].items() if not held} - {"timely"}
    broken |= {"unsaved" for it in reports if it["readings"]["saved"] < it["readings"]["signed"]}
    return text + "".join(f" !{promise}" for promise in sorted(broken))


def p99(report: Report) -> float:
    """In seconds. After an outage it is the time to resume that counts."""
    resumed = report.get("recovery", {}).get("resume_ms")
    return float(min(report["saved_ms"]["p99"] if resumed is None else resumed, 99_000)) / 1e3


def cost(reports: list[Report]) -> list[float]:
    return [
        mean(it["node"][key] for it in reports)
        for key in ("sent_kb_per_s", "sent_packets_per_s", "cpu_ms_per_s")
    ]


def total(rows: list[list[Report]]) -> str:
    costs = ", ".join(f"{geometric_mean(column):.0f}" for column in zip(*map(cost, rows), strict=True))
    late = sum(not report["passed"] for row in rows for report in row)
    usual = geometric_mean(median(map(p99, row)) for row in rows)
    return f"{usual:.2f}; {costs}; {late} of {sum(map(len, rows))} miss"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seeds", default="1..7", help="FROM..TO, without TO")
    parser.add_argument("--rows", default="^(?!large-|full-)")
    parser.add_argument("--show", default="p99")
    parser.add_argument("--jobs", type=int, default=8)
    parser.add_argument("--keep", type=Path, default=Path("target/authors"))
    parser.add_argument("programs", nargs="+")
    args = parser.parse_args()
    args.keep.mkdir(parents=True, exist_ok=True)
    seeds = range(*map(int, args.seeds.split("..")))
    rows = [row for row in ROWS if re.search(args.rows, row)]
    for row in rows:
        (args.keep / f"{row}.toml").write_text(ROWS[row].text())

    def run(spec: str, row: str, seed: int) -> Report:
        label, _, rest = spec.partition("=")
        path = args.keep / f"{label}.{row}.{seed}.json"
        if not path.exists():
            program, *variables = rest.split(",")
            words = f"sim {args.keep}/{row}.toml --seed {seed} --threads 1 --report {path}"
            words += f" {ROWS[row].options}"
            env = os.environ | dict(it.split("=") for it in variables)
            done = subprocess.run(
                [program, *words.split()], env=env, capture_output=True, text=True, check=False
            )
            assert path.exists(), f"{label} {row} {seed}: {done.stderr}"
        report: Report = json.loads(path.read_text())
        return report

    with ThreadPoolExecutor(args.jobs) as pool:
        jobs = {
            (it, row): [pool.submit(run, it, row, seed) for seed in seeds]
            for row in rows[::-1]
            for it in args.programs
        }
    results = {key: [job.result() for job in runs] for key, runs in jobs.items()}
    print(
        "| | "
        + " | ".join(it.partition("=")[0] for it in args.programs)
        + " |\n|---|"
        + "--:|" * len(args.programs)
    )
    for row in rows:
        print(f"| `{row}` | " + " | ".join(cell(results[it, row], args.show) for it in args.programs) + " |")
    print(
        "| Geometric mean | "
        + " | ".join(total([results[it, row] for row in rows]) for it in args.programs)
        + " |"
    )


if __name__ == "__main__":
    main()
