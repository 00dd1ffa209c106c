#!/usr/bin/env python3
"""Measures what a lone reading writes to a block device, and checks that each is saved. It needs root.

The spool is on a loop device. After each reading all is written back, as it is when readings come minutes
apart. `one byte` only overwrites a byte of a file, and so shows what the file system adds.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path


def mount(stack: ExitStack, options: str) -> Callable[[], int]:
    """Gives what writes all back, and counts the bytes so far."""
    with Path("image").open("wb") as image:
        image.truncate(256 << 20)
    subprocess.check_call(["mkfs.ext4", "-qF", "-b4096", "-Elazy_itable_init=0,lazy_journal_init=0", "image"])
    device = subprocess.check_output(["losetup", "--find", "--show", "image"], text=True).strip()
    stack.callback(subprocess.check_call, ["losetup", "--detach", device])
    subprocess.check_call(["mount", "--mkdir", "-o", options, device, "disk"])
    stack.callback(subprocess.check_call, ["umount", "disk"])

    def written() -> int:
        # A sync of the whole file system would also write the times that lazytime holds back for half a day.
        files = [str(file) for file in Path("disk").rglob("*") if file.is_file()]
        subprocess.check_call(["sync", *(["--data", *files] if options == "lazytime" else ["-f", "disk"])])
        subprocess.check_call(["sync", "disk", device])
        return 512 * int(Path(f"/sys/block/{Path(device).name}/stat").read_text().split()[6])

    return written


def start(stack: ExitStack, *command: str, output: int = subprocess.DEVNULL) -> subprocess.Popen[str]:
    child = subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=output, stderr=subprocess.DEVNULL, text=True
    )
    stack.callback(child.wait)
    stack.callback(child.kill)
    return child


def writer(stack: ExitStack, program: str, way: str, sensor: int) -> Callable[[int], object]:
    if way == "one byte":
        byte = os.open("disk/byte", os.O_WRONLY | os.O_CREAT)
        stack.callback(os.close, byte)
        return lambda _: os.pwrite(byte, b"1", 0)
    Path("rows.csv").write_text("")
    words = [
        f"--key=v/sensors/{sensor}.key",
        "--spool=disk/spool",
        *(["--follow=rows.csv"] * (way == "file")),
    ]
    gauge = start(stack, program, "gauge", *words, output=subprocess.PIPE)

    def write(number: int) -> None:
        with Path("rows.csv").open("a") as file:
            row = f"time={1_700_000_000 + number},level=1.25"
            print(row, file=file if way == "file" else gauge.stdin, flush=True)
        if not (gauge.stdout and gauge.stdout.readline().startswith(f"saved number {number} ")):
            raise RuntimeError("a reading was not saved")

    return write


def measure(program: str, readings: int, options: str, way: str, sensor: int) -> dict[str, float]:
    with ExitStack() as stack:
        written, counts = mount(stack, options), []
        write = writer(stack, program, way, sensor)
        for number in range(1, readings + 4):
            write(number)
            time.sleep(0.05)
            counts.append(written())
    each = sorted((after - before) / 1000 for before, after in zip(counts[2:], counts[3:], strict=False))
    return {"median_kB": each[readings // 2], "mean_kB": round(sum(each) / readings, 1), "most_kB": each[-1]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("--readings", type=int, default=300)
    parser.add_argument("--port", type=int, default=27000)
    args = parser.parse_args()
    program = str(args.program.resolve())
    with ExitStack() as stack:
        os.chdir(stack.enter_context(tempfile.TemporaryDirectory()))
        subprocess.check_output([program, "init", "v", "--sensors=6", f"--port={args.port}"])
        os.environ["TIDEWATCH_ROSTER"] = "v/roster.toml"
        for node in range(4):
            start(stack, program, "node", f"--config=v/node-{node}/node.toml")
        cases = [
            (options, way) for options in ("defaults", "lazytime") for way in ("one byte", "file", "pipe")
        ]
        for sensor, (options, way) in enumerate(cases):
            figures = measure(program, args.readings, options, way, sensor)
            print(json.dumps({"ext4": options, "input": way, **figures}), flush=True)


if __name__ == "__main__":
    main()
