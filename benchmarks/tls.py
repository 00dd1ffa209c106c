#!/usr/bin/env python3
"""What TLS costs the main job: `benchmarks/tls.py PROGRAM FIRST_PORT [SECONDS] [REPEATS]`.

Four nodes and 16 gauges run on loopback. The gauges hand node 0 400 readings a second at random moments.
In `strangers`, that node also gets 64 handshakes at a time from the gauges' address, as fast as it answers.
The modes take turns, and every reading must be saved.
"""

import random
import re
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack, suppress
from multiprocessing import get_context
from pathlib import Path

NODES, GAUGES, RATE = 4, 16, 400
GUIDE = Path(__file__).parents[1] / "docs/tls.md"
KEYS = "tokens = '../tokens'\ntls = { cert = '../tls.pem', key = '../tls.key' }\n"
CLIENT = "--roster roster.toml --node 0 --ca ca.pem --token-file gate.token"


def lay_out(program: Path, port: int, folder: Path, has_tls: bool) -> None:
    recipe = re.findall(r"```sh\n(.*?)```", GUIDE.read_text(), re.S)[0].replace("192.0.2.7", "127.0.0.1")
    script = f"{program} init . --nodes {NODES} --sensors {GAUGES} --port {port}\n{recipe}"
    subprocess.run(["sh", "-ec", script], cwd=folder, check=True, capture_output=True)
    if has_tls:
        roster = folder / "roster.toml"
        roster.write_text(roster.read_text().replace("http://", "https://"))
        for config in folder.glob("node-*/node.toml"):
            config.write_text(KEYS + config.read_text())


def processor_ms(node: subprocess.Popen[str]) -> float:
    threads = Path(f"/proc/{node.pid}/task").glob("*/schedstat")
    return sum(int(path.read_text().split()[0]) for path in threads) / 1e6


def feed(gauge: subprocess.Popen[str], moments: list[float]) -> None:
    for moment in moments:
        time.sleep(max(0, moment - time.monotonic()))
        print(f"{random.uniform(0, 5):.3f}", file=gauge.stdin, flush=True)


def waits(gauge: subprocess.Popen[str], first: int, moments: list[float]) -> list[float]:
    assert gauge.stdout
    found = []
    for number, moment in enumerate(moments, first):
        line = gauge.stdout.readline()
        assert line.startswith(f"saved number {number} "), line
        found.append(1000 * (time.monotonic() - moment))
    return found


def shake_hands(port: int, seconds: int) -> int:
    """Repeats one ClientHello, which costs the node its key exchange and signature each time."""
    outgoing, count, end = ssl.MemoryBIO(), 0, time.monotonic() + seconds
    with suppress(ssl.SSLWantReadError):
        ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).wrap_bio(ssl.MemoryBIO(), outgoing).do_handshake()
    hello = outgoing.read()
    while time.monotonic() < end:
        links = [socket.create_connection(("127.0.0.1", port)) for _ in range(64)]
        for link in links:
            link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            link.sendall(hello)
        for link in links:
            with link:
                count += link.recv(1) == hello[:1]
    return count


def measure(program: Path, port: int, seconds: int, mode: str) -> str:
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        pool = stack.enter_context(ThreadPoolExecutor(2 * GAUGES))

        def start(words: str) -> subprocess.Popen[str]:
            pipe, nowhere = subprocess.PIPE, subprocess.DEVNULL
            child = subprocess.Popen(
                words.split(), cwd=folder, stdin=pipe, stdout=pipe, stderr=nowhere, text=True
            )
            stack.callback(stack.enter_context(child).kill)
            return child

        lay_out(program, port, folder, mode != "plain")
        nodes = [start(f"{program} node --config node-{it}/node.toml") for it in range(NODES)]
        words = [f"{program} gauge {CLIENT} --key sensors/{it}.key --spool {it}" for it in range(GAUGES)]
        gauges = [start(it) for it in words]
        for gauge in gauges:
            feed(gauge, [0])
        for gauge in gauges:
            waits(gauge, 1, [0])

        strangers = None
        if mode == "strangers":
            apart = stack.enter_context(ProcessPoolExecutor(1, get_context("spawn")))
            strangers = apart.submit(shake_hands, port, seconds)
        before, began, count = processor_ms(nodes[0]), time.monotonic(), RATE * seconds // GAUGES
        plans = [(it, sorted(began + random.uniform(0, seconds) for _ in range(count))) for it in gauges]
        for gauge, moments in plans:
            pool.submit(feed, gauge, moments)
        readers = [pool.submit(waits, gauge, 2, moments) for gauge, moments in plans]
        times = sorted(wait for reader in readers for wait in reader.result())
        cost = (processor_ms(nodes[0]) - before) / (time.monotonic() - began)
        handshakes = strangers.result() / seconds if strangers else 0
        middle, tail = times[len(times) // 2], times[len(times) * 99 // 100]
        return f"| {mode} | {middle:.0f} | {tail:.0f} | {cost:.0f} | {handshakes:.0f} |"


def main(program: str, port: str, seconds: str = "15", repeats: str = "3") -> None:
    print("| Mode | p50, ms | p99, ms | Node 0's CPU, ms/s | Handshakes/s |")
    for _ in range(int(repeats)):
        for mode in "plain", "tls", "strangers":
            print(measure(Path(program).resolve(), int(port), int(seconds), mode), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
