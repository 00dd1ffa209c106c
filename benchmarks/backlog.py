#!/usr/bin/env python3
"""Times `tidewatch gauge` on a logger's file, up to its last receipt, and checks every logged value.

Each run has four new nodes on loopback. Several programs take turns.
"""

import argparse
import csv
import os
import random
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from many_gauges import start

KINDS = ["level", "flow", "battery", "temperature", "velocity", *(f"kind{code}" for code in range(20, 31))]


def table(rows: int, columns: int) -> list[list[str]]:
    """Values that wander, and lose their trailing zeros as many loggers print them."""
    values, lines = [5_000] * columns, []
    for _ in range(rows):
        values = [min(9_000, max(1_000, value + random.randint(-20, 20))) for value in values]
        lines.append([f"{value / 1000:g}" for value in values])
    return lines


def measure(stack: ExitStack, program: str, args: argparse.Namespace) -> float:
    subprocess.check_output([program, "init", "v", f"--port={args.port}"])
    os.environ["TIDEWATCH_ROSTER"] = "v/roster.toml"
    for node in range(4):
        start(stack, [program, "node", f"--config=v/node-{node}/node.toml"])
    lines, first = table(args.rows, args.values), int(time.time()) - 2 * args.rows
    with Path("rows.csv").open("w") as file:
        print("time", *KINDS[: args.values], sep=",", file=file)
        for place, line in enumerate(lines):
            print(first + 2 * place, *line, sep=",", file=file)
    subprocess.run([program, "submit", "--key=v/sensors/1.key", "level=1"], check=True, capture_output=True)

    began = time.monotonic()
    with Path("rows.csv").open() as rows:
        gauge = [program, "gauge", "--key=v/sensors/0.key", "--spool=s", *["--pack"] * args.pack]
        said = subprocess.check_output(gauge, stdin=rows)
    seconds = time.monotonic() - began

    log = subprocess.check_output([program, "tail", "--once", "--from=0", "--format=csv"], text=True)
    logged = [row["value"] for row in csv.DictReader(log.splitlines()) if row["sensor"] == "0"]
    if logged != [value for line in lines for value in line] or said.count(b"saved") != args.rows:
        raise SystemExit("the log or the receipts differ from the file")
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", type=Path, nargs="+")
    parser.add_argument("--rows", type=int, default=100_000)
    parser.add_argument("--values", type=int, default=2, help="in a row, up to 16")
    parser.add_argument("--pack", action="store_true", help="give the gauge --pack")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--port", type=int, default=20200, help="the first of 20 free ports on loopback")
    args = parser.parse_args()
    for program in [str(path.resolve()) for path in args.programs] * args.repeats:
        with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
            os.chdir(folder)
            print(f"{measure(stack, program, args):.2f} s  {program}", flush=True)


if __name__ == "__main__":
    main()
