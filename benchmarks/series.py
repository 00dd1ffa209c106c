#!/usr/bin/python3
"""Times tables of a month of one-minute readings from 50 gauges, and a feed of them to PostgreSQL.

    benchmarks/series.py target/release FOLDER

Four real nodes take the readings from real gauges, and FOLDER is used again if it is there.
Every table is compared with pandas' own. It needs Debian's python3-pandas and postgresql.
"""

import argparse
import io
import os
import subprocess
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any
from urllib.request import urlopen

import numpy  # type: ignore[import-not-found,unused-ignore]
import pandas  # type: ignore[import-untyped,unused-ignore]
from archives import Bench, is_healthy

GAUGES, MINUTES, NOBODY = 50, 30 * 1440, 65534
SINCE = pandas.Timestamp("2025-06-01", tz="UTC")


def levels() -> Any:
    """Each gauge wanders, and lacks a few hours of its own."""
    rng, names = numpy.random.default_rng(1), [f"gauge-{it}" for it in range(GAUGES)]
    values = (50 + rng.normal(0, 0.01, (MINUTES, GAUGES)).cumsum(axis=0)).round(3)
    for gauge, start in enumerate(rng.integers(0, MINUTES, GAUGES)):
        values[start : start + 200, gauge] = numpy.nan
    return pandas.DataFrame(values, pandas.date_range(SINCE, periods=MINUTES, freq="min"), names)


def fill(bench: Bench, truth: Any) -> None:
    gauges = []
    for sensor, name in enumerate(truth):
        truth[name].dropna().to_csv(f"{name}.csv", header=["level"], index_label="time", date_format="%FT%TZ")
        gauges.append(bench.start(f"gauge --key sensors/{sensor}.key --spool {name} --file {name}.csv"))
    assert not any(gauge.wait() for gauge in gauges)
    Path("filled").touch()


def peak_mb(pid: int) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10


def history(name: str, words: str) -> None:
    """The peak that `wait4` gives would include this process's own, from before the child's `exec`."""
    with open("out", "wb") as out:
        began, peak = time.monotonic(), 0
        child = subprocess.Popen(
            ["tidewatch", "history", *words.split()], stdout=out, stderr=subprocess.DEVNULL
        )
        while child.poll() is None:
            with suppress(IndexError):
                peak = peak_mb(child.pid)
            time.sleep(0.01)
    assert child.returncode == 0
    print(f"{name:22} {time.monotonic() - began:.2f} s, {peak} MB", flush=True)


def tables(bench: Bench, truth: Any, pids: list[int]) -> None:
    for days, step, stat in (
        (1, "15min", "mean"),
        (30, "15min", "mean"),
        (30, "1h", "max"),
        (30, "1min", "min"),
    ):
        until = SINCE + pandas.Timedelta(days=days)
        wanted = truth[truth.index < until].resample(step).agg(stat)
        asked = {"since": f"{SINCE:%FT%TZ}", "until": f"{until:%FT%TZ}", "step": step, "stat": stat}
        query = "&".join(f"{key}={value}" for key, value in {"gauges": ",".join(truth), **asked}.items())
        texts, times, name = [], [], f"{days} d, {stat} of {step}"
        for node, pid in enumerate(pids[:3]):
            before, began = peak_mb(pid), time.monotonic()
            texts.append(urlopen(f"http://127.0.0.1:{bench.port + node}/v1/series?{query}").read())
            times.append(f"{time.monotonic() - began:.2f} s +{peak_mb(pid) - before} MB")
        print(f"{name:22} /v1/series: {', '.join(times)}", flush=True)
        words = " ".join([*truth, *(f"--{key} {value}" for key, value in asked.items())])
        history("  history --step", words)
        for text in *texts, Path("out").read_bytes():
            found = pandas.read_csv(io.BytesIO(text), index_col="time", parse_dates=True)
            pandas.testing.assert_frame_equal(found, wanted, check_names=False, check_freq=False, rtol=1e-10)
    history("30 d, every reading", f"{' '.join(truth)} --since {SINCE:%FT%TZ} --format csv")


def feed(bench: Bench, readings: int) -> None:
    """The server has its default settings, and so syncs each commit."""
    tools, port = max(Path("/usr/lib/postgresql").glob("*/bin")), bench.port + 10
    folder, user = bench.stack.enter_context(tempfile.TemporaryDirectory()), os.getuid() or NOBODY
    os.chown(folder, user, -1)
    owner: Any = {"cwd": folder, "user": user, "stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    subprocess.check_call([tools / "initdb", "-U", "feed", "-E", "UTF8", "data"], **owner)
    server = subprocess.Popen([tools / "postgres", "-D", "data", "-k", folder, "-p", str(port)], **owner)
    bench.stack.callback(server.wait)
    bench.stack.callback(server.terminate)
    url = f"postgresql://feed@127.0.0.1:{port}/postgres"

    def ask(sql: str) -> int:
        return int(
            subprocess.run(["psql", "-XAtq", url, "-c", sql], check=False, capture_output=True).stdout or 0
        )

    while not ask("select 1"):
        time.sleep(0.1)
    last = int(bench.run("tail -n 1 --once --format csv").splitlines()[-1].split(b",")[0])
    for _ in range(3):
        ask("drop table if exists tidewatch_feed, tidewatch_readings, tidewatch_gaps")
        began, follower = time.monotonic(), bench.start(f"follow --postgres {url}")
        while ask("select next from tidewatch_feed") <= last:
            time.sleep(0.25)
        print(
            f"PostgreSQL: {readings / (time.monotonic() - began):,.0f} a second, {peak_mb(follower.pid)} MB"
        )
        follower.kill()
        assert ask("select count(*) from tidewatch_readings") == readings


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", type=Path)
    parser.add_argument("folder", type=Path, nargs="?", default="target/month")
    parser.add_argument("--port", type=int, default=7700)
    parser.add_argument("--only", choices=["tables", "feed"])
    options, truth = parser.parse_args(), levels()
    os.environ["PATH"] = f"{options.programs.resolve()}:{os.environ['PATH']}"
    os.environ["TIDEWATCH_ROSTER"] = "roster.toml"
    with ExitStack() as stack:
        bench = Bench(options.port, stack)
        if not options.folder.exists():
            bench.run(f"init {options.folder} --sensors {GAUGES} --port {options.port}")
        os.chdir(options.folder)
        pids = [bench.start(f"node -c node-{node}/node.toml").pid for node in range(4)]
        for node in range(4):
            bench.wait(node, is_healthy)
        if not Path("filled").exists():
            fill(bench, truth)
        if options.only != "feed":
            tables(bench, truth, pids)
        if options.only != "tables":
            feed(bench, int(truth.count().sum()))


if __name__ == "__main__":
    main()
