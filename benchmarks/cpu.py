#!/usr/bin/env python3
"""Runs a drill at several sizes with each program in turn, and prints the waits and a node's costs.

    benchmarks/cpu.py scenarios/one-machine.toml --nodes 700 --seconds 30 OLD NEW

The drill checks every promise, and a run that broke one or missed a limit says so.
"""

import argparse
import json
import re
import subprocess
import tempfile
import tomllib
from pathlib import Path


def drill(program: str, scenario: str, nodes: int, seed: int) -> str:
    """Runs one drill, and sums it up in a line."""
    with tempfile.TemporaryDirectory() as folder:
        file, path = Path(folder, "scenario.toml"), Path(folder, "report.json")
        file.write_text(scenario)
        options = ["--nodes", str(nodes), "--seed", str(seed), "--report", str(path)]
        command = [program, "drill", str(file), *options]
        ended = subprocess.run(command, capture_output=True, text=True, check=False)
        if not path.exists():
            return f"no report: {ended.stderr.strip()[-200:]}"
        report = json.loads(path.read_text())
    waits, node = report["saved_ms"], report["node"]
    broken = [name for name, is_kept in report["promises"].items() if is_kept is False]
    waited = f"p50 {waits['p50']} ms, p99 {waits['p99']} ms"
    if recovery := report.get("recovery"):
        waited = f"{recovery['backlog']} saved in {recovery['resume_ms']} + {recovery['drain_ms']} ms"
    return (
        f"{waited}, {node['cpu_ms_per_s']} ms/s, {node['rss_mb_max']} MB, "
        f"{node['sent_kb_per_s']} kB/s sent, {node['disk_kb_per_s']} written, "
        f"cores {report['host_cpu_busy']:.0%} busy"
        + (f", MISSED {', '.join(broken) or 'a limit'}" if ended.returncode else "")
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("programs", nargs="+")
    parser.add_argument("--nodes", help="sizes, by commas, in place of the scenario's")
    parser.add_argument("--seconds", type=int, help="in place of the scenario's")
    parser.add_argument("--seeds", default="1,2,3")
    given = parser.parse_args()
    scenario = given.scenario.read_text()
    if given.seconds:
        scenario = re.sub(r"(?m)^seconds = .*", f"seconds = {given.seconds}", scenario)
    for nodes in map(int, given.nodes.split(",") if given.nodes else [tomllib.loads(scenario)["nodes"]]):
        for seed in map(int, given.seeds.split(",")):
            for program in given.programs:
                outcome = drill(program, scenario, nodes, seed)
                print(f"{program}, {nodes} nodes, seed {seed}: {outcome}", flush=True)


if __name__ == "__main__":
    main()
