#!/usr/bin/env python3
"""Runs a drill at several sizes with each program in turn, and prints the waits and a node's costs.

    benchmarks/cpu.py scenarios/one-machine.toml --nodes 700 --seconds 30 OLD NEW

A program may follow settings for its environment, as in "NAME=1 target/release/tidewatch". Each run has its own
seed. The drill checks every promise, and a run that broke one or missed a limit says so.
"""

import argparse
import json
import re
import shlex
import subprocess
import tempfile
from pathlib import Path


def drill(program: str, scenario: str, nodes: int, seed: int) -> str:
    """Runs one drill, and sums it up in a line."""
    with tempfile.TemporaryDirectory() as folder:
        file, path = Path(folder, "scenario.toml"), Path(folder, "report.json")
        file.write_text(scenario)
        options = ["--nodes", str(nodes), "--seed", str(seed), "--report", str(path)]
        command = ["env", *shlex.split(program), "drill", str(file), *options]
        ended = subprocess.run(command, capture_output=True, text=True, check=False)
        if not path.exists():
            return f"no report: {ended.stderr.strip()[-200:]}"
        report = json.loads(path.read_text())
    waits, node = report["saved_ms"], report["node"]
    broken = [name for name, is_kept in report["promises"].items() if is_kept is False]
    print([(it["saved_p99_ms"] // 100, int(it["cpu_ms_per_s"])) for it in report["series"] if it["signed"]][::3])
    return (
        f"p50 {waits['p50']} ms, p99 {waits['p99']} ms, {node['cpu_ms_per_s']} ms/s, "
        f"{node['rss_mb_max']} MB, {node['sent_kb_per_s']} kB/s, "
        f"cores {report['host_cpu_busy']:.0%} busy"
        + (f", MISSED {', '.join(broken) or 'a limit'}" if ended.returncode else "")
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("programs", nargs="+")
    parser.add_argument("--nodes", required=True, help="sizes, by commas")
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--seeds", default="1,2,3")
    given = parser.parse_args()
    scenario = re.sub(r"(?m)^seconds = .*", f"seconds = {given.seconds}", given.scenario.read_text())
    for nodes in map(int, given.nodes.split(",")):
        for seed in map(int, given.seeds.split(",")):
            for program in given.programs:
                print(f"{program}, {nodes} nodes, seed {seed}: {drill(program, scenario, nodes, seed)}", flush=True)


if __name__ == "__main__":
    main()
