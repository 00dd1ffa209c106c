#!/usr/bin/env python3
"""Measures one `tidewatch gauge --config` against four nodes, and checks every logged value.

Each gauge gets a dated row every 2 s on average, or every --period, at random moments. MQTT needs Mosquitto.
"""

import argparse
import csv
import json
import os
import random
import resource
import shutil
import socket
import subprocess
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from contextlib import ExitStack
from pathlib import Path

IDLE_S = 10


def start(stack: ExitStack, command: list[str], output: int = subprocess.DEVNULL) -> subprocess.Popen[str]:
    child = subprocess.Popen(command, stdout=output, stderr=subprocess.STDOUT, text=True)
    stack.callback(child.wait)
    stack.callback(child.kill)
    return child


def wait_until(is_done: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 120
    while not is_done():
        if time.monotonic() > deadline:
            raise TimeoutError
        time.sleep(0.05)


def processor_seconds(pid: int) -> float:
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")


def append(name: str, row: str) -> None:
    with Path(name).open("a") as file:
        file.write(row + "\n")


def publisher(port: int) -> Callable[[str, str], None]:
    """Publishes short messages at QoS 1."""
    broker = socket.create_connection(("127.0.0.1", port))

    def send(first: int, body: bytes) -> None:
        broker.sendall(bytes([first, len(body)]) + body)
        broker.recv(4, socket.MSG_WAITALL)

    send(0x10, b"\0\4MQTT\4\2\0\0\0\0")
    return lambda topic, row: send(0x32, bytes([0, len(topic)]) + topic.encode() + b"\0\1" + row.encode())


def measure(stack: ExitStack, program: str, args: argparse.Namespace) -> dict[str, float]:
    broker_port = args.port + 19
    subprocess.check_output([program, "init", "v", f"--sensors={args.gauges}", f"--port={args.port}"])
    os.environ["TIDEWATCH_ROSTER"] = "v/roster.toml"
    for node in range(4):
        start(stack, [program, "node", f"--config=v/node-{node}/node.toml"])
    if args.input != "follow":
        append("broker.conf", f"listener {broker_port} 127.0.0.1\nallow_anonymous true")
        append("broker.conf", "max_queued_messages 0")
        start(stack, [shutil.which("mosquitto") or "/usr/sbin/mosquitto", "-c", "broker.conf"])
    append("all.toml", f"spools = 's'\nmqtt = '127.0.0.1:{broker_port}'\ntopic = '{{device}}'\n[gauge]")
    for nth in range(args.gauges):
        append("all.toml", f"{nth} = {{ key = 'v/sensors/{nth}.key', {args.input} = 'in{nth}' }}")
    time.sleep(3)

    began = time.monotonic()
    gauges = start(stack, [program, "gauge", "--config=all.toml"], subprocess.PIPE)
    ready: set[str] = set()
    saved: dict[tuple[int, int], float] = {}

    def listen(output: Iterable[str]) -> None:
        for name, verb, *rest in map(str.split, output):
            if verb == "saved":
                saved[int(name[:-1]), int(rest[1])] = time.monotonic()
            elif verb in ("listening", "waiting"):
                ready.add(name)

    threading.Thread(target=listen, args=[gauges.stdout], daemon=True).start()
    wait_until(lambda: len(ready) == (1 if args.input == "device" else args.gauges))
    feed = append if args.input == "follow" else publisher(broker_port)
    sent: dict[int, list[str]] = defaultdict(list)
    for nth in range(args.gauges):
        sent[nth].append("0.5")
        feed(f"in{nth}", f"time={time.time():.3f},level=0.5")
    wait_until(lambda: len(saved) == args.gauges)
    first_start_s = time.monotonic() - began
    time.sleep(5)
    before = processor_seconds(gauges.pid)
    time.sleep(IDLE_S)
    after_idle = processor_seconds(gauges.pid)

    due: dict[tuple[int, int], float] = {}
    began = moment = time.monotonic()
    while moment < began + args.seconds:
        moment += random.expovariate(args.gauges / args.period)
        time.sleep(max(0.0, moment - time.monotonic()))
        nth, value = random.randrange(args.gauges), f"{random.uniform(0, 4):.4f}"
        sent[nth].append(value)
        due[nth, len(sent[nth])] = moment
        feed(f"in{nth}", f"time={time.time():.3f},level={value}")
    wait_until(lambda: len(saved) == args.gauges + len(due))
    busy_s = time.monotonic() - began

    waits = sorted(saved[key] - due[key] for key in due)
    status = dict(line.split(":", 1) for line in Path(f"/proc/{gauges.pid}/status").read_text().splitlines())
    report = {
        "readings": len(due),
        "readings_per_s": len(due) / busy_s,
        "first_start_s": first_start_s,
        "saved_p50_s": waits[len(waits) // 2],
        "saved_p99_s": waits[len(waits) * 99 // 100],
        "peak_mb": int(status["VmHWM"].split()[0]) * 1024 / 1e6,
        "threads": int(status["Threads"]),
        "descriptors": len(list(Path(f"/proc/{gauges.pid}/fd").iterdir())),
        "idle_cores": (after_idle - before) / IDLE_S,
        "busy_cores": (processor_seconds(gauges.pid) - after_idle) / busy_s,
        "spools_mb": sum(file.stat().st_blocks for file in Path("s").glob("*/*")) * 512 / 1e6,
    }
    log = subprocess.check_output([program, "tail", "--once", "--from=0", "--format=csv"], text=True)
    logged: dict[int, list[str]] = defaultdict(list)
    for row in csv.DictReader(log.splitlines()):
        logged[int(row["sensor"])].append(row["value"])
    if logged != sent:
        raise SystemExit("the log differs from what was sent")
    return report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("--input", choices=["topic", "device", "follow"], default="topic")
    parser.add_argument("--gauges", type=int, default=1000)
    parser.add_argument("--period", type=float, default=2, help="seconds between a gauge's rows")
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--port", type=int, default=20200, help="the first of 20 free ports on loopback")
    args = parser.parse_args()
    program = str(args.program.resolve())
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
        os.chdir(folder)
        print(json.dumps({name: round(value, 3) for name, value in measure(stack, program, args).items()}))


if __name__ == "__main__":
    main()
