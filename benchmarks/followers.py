#!/usr/bin/env python3
"""Counts what followers put on the wire while a drill runs, and times Python's reading. It needs root.

Each follower has a network of its own, with packets of 1,500 bytes, whose loopback leads to the nodes. The
bytes are that interface's: both ways, with IP and TCP headers.
"""

import argparse
import ctypes
import json
import re
import socket
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from urllib.request import urlopen

from many_gauges import processor_seconds, start, wait_until

NEW_NETWORK = 0x40000000
WARM_UP_S = 15
WATCH = """import sys, tidewatch as t
client = t.Client(t.Roster.load(sys.argv[1]))
for view in client.watch(map(int, sys.argv[2:])): pass"""
READ = """import itertools, sys, time, tidewatch as t
log = t.Client(t.Roster.load(sys.argv[1])).follow()
began = time.process_time()
print(round(sum(1 for _ in itertools.islice(log, int(sys.argv[2]))) / (time.process_time() - began)))"""


def pump(source: socket.socket, sink: socket.socket) -> None:
    with suppress(OSError):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        while data := source.recv(1 << 16):
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)


def relay(listener: socket.socket, outside: ThreadPoolExecutor) -> None:
    while True:
        near, _ = listener.accept()
        far = outside.submit(socket.create_connection, listener.getsockname()).result()
        for ends in (near, far), (far, near):
            threading.Thread(target=pump, args=ends, daemon=True).start()


def wire_bytes() -> int:
    return int(Path("/proc/thread-self/net/dev").read_text().split("lo:")[1].split()[0])


def log_size(port: int) -> int:
    with urlopen(f"http://127.0.0.1:{port}/v1/marks/newest") as answer:
        return int(json.load(answer)["index"]) + 1


def raw_bytes(port: int, first: int, end: int) -> int:
    total = 0
    for index in range(first, end, 2048):
        with urlopen(f"http://127.0.0.1:{port}/v1/log?from={index}&limit={end - index}") as answer:
            total += sum(map(len, json.load(answer)["entries"])) // 2
    return total


def measure(
    command: list[str], kbit: int, ports: list[int], seconds: int, outside: ThreadPoolExecutor
) -> dict[str, float]:
    """Moves this thread into a new network, and runs one follower there."""
    if ctypes.CDLL(None).unshare(NEW_NETWORK):
        raise SystemExit("a network of its own is not allowed here")
    subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "1500", "gso_max_segs", "1"], check=True)
    if kbit:
        subprocess.run(
            f"tc qdisc add dev lo root tbf rate {kbit}kbit burst 1600 limit 30k".split(), check=True
        )
    for listener in (socket.create_server(("127.0.0.1", port)) for port in ports):
        threading.Thread(target=relay, args=(listener, outside), daemon=True).start()
    with ExitStack() as stack:
        follower = start(stack, command)
        time.sleep(WARM_UP_S)
        first, began = outside.submit(log_size, ports[0]).result(), time.monotonic()
        before, cpu, looks = wire_bytes(), processor_seconds(follower.pid), []
        while (took := time.monotonic() - began) < seconds:
            time.sleep(0.1)
            if "--state" in command:
                looks.append(json.loads(Path(command[-1]).read_text())["stale"] is not None)
        sent, cpu = wire_bytes() - before, processor_seconds(follower.pid) - cpu
        end = outside.submit(log_size, ports[0]).result()
        if follower.poll() is not None:
            raise SystemExit(f"{command} has ended")
    time.sleep(2)
    raw = outside.submit(raw_bytes, ports[0], first, end).result()
    report = {"kbit_per_s": sent / 125 / took, "times_raw": sent / raw, "cpu_ms_per_s": 1e3 * cpu / took}
    return report | ({"stale_share": sum(looks) / len(looks)} if looks else {})


def compare(folder: Path, args: argparse.Namespace) -> None:
    wait_until(lambda: any(folder.glob("*/roster.toml")))
    [roster] = folder.glob("*/roster.toml")
    valley = tomllib.loads(roster.read_text())
    ports = [int(node["http"].rsplit(":", 1)[1]) for node in valley["node"]]
    # Gauges that are far apart share the least of their proofs.
    ids = [1, args.sensors * 2 // 5, args.sensors * 4 // 5]
    gauges = ", ".join(f"{valley['sensor'][it]['name']} = {it}" for it in ids)
    rule = f"{{ name = 'high', gauges = {{ {gauges} }}, kind = 'level', above = 1000000 }}"
    (folder / "rules.toml").write_text(f"sender = 'a@example.org'\nrule = [{rule}]")
    follow = [args.program, "follow", f"--roster={roster}", f"--rules={folder}/rules.toml"]
    runs = {
        "whole log": ([*follow, "--whole-log", "--state", f"{folder}/whole"], 0),
        "python": ([sys.executable, "-c", WATCH, str(roster), *map(str, ids)], 0),
    } | {f"light on {it or 'any'} kbit/s": ([*follow, "--state", f"{folder}/{it}"], it) for it in (0, 32, 20)}
    with ThreadPoolExecutor(1) as outside, ThreadPoolExecutor(len(runs)) as inside:
        outside.submit(log_size, ports[0]).result()
        reports = inside.map(lambda run: measure(run[0], run[1], ports, args.seconds, outside), runs.values())
        for name, report in zip(runs, reports, strict=True):
            print(name, json.dumps({key: round(value, 3) for key, value in report.items()}))
    count = str(min(log_size(ports[0]) // 4, 50_000))
    rate = subprocess.check_output([sys.executable, "-c", READ, roster, count], text=True)
    print("Python reads", rate.strip(), "entries for each second of its processor")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    for name, default in {"nodes": 4, "sensors": 4000, "period-ms": 2000, "seconds": 60}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
        load = f"load = {{ sensors = {args.sensors}, period_ms = {args.period_ms} }}"
        scenario = Path(folder, "load.toml")
        scenario.write_text(f"name = 'load'\nnodes = {args.nodes}\nseconds = {args.seconds + 60}\n{load}")
        drill = start(stack, [args.program, "drill", str(scenario), "--data", folder], subprocess.PIPE)
        stack.callback(drill.wait)
        stack.callback(drill.terminate)
        next(line for line in drill.stdout or () if re.search(r"\d+ saved", line))
        compare(Path(folder), args)


if __name__ == "__main__":
    main()
