"""P63 to P66. Gauges read files of numbered rows, with and without a link. They are killed at a sync, or
lose their power there, which tears what was not synced. The log must then have each row once, in order, and
under its own header."""

import os
import random
import re
import shutil
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from power import Disk
from valley import EARLIER, PROGRAM, SEED, Measurement, Valley, parse, reading

GAUGES = int(os.environ.get("GAUGES", 100))


def trial(g: int) -> Iterator[tuple[list[Measurement], list[Any], Disk, bool]]:
    """Yields after the first start, which needs nodes of its own program, and again at the end."""
    dice = random.Random(f"{SEED} {g}")
    disk, source = Disk(valley.dir / f"disk-{g}/spool"), valley.dir / f"rows-{g}"
    story: list[Any] = []
    rows: list[Measurement] = []
    timed, cuts, kind = dice.random() < 0.5, dice.random() < 0.75, 1
    lines = ["time,level"] if timed else []
    for value in range(1, dice.choice([3, 30, 30, 900])):
        if dice.random() < 0.05:
            kind = 4 - kind
            lines.append("time," * timed + {1: "level", 3: "flow"}[kind])
        lines.append(f"{1_700_000_000 + value}," * timed + str(1_000 + value))
        rows.append((kind, 0, 1_000 + value))
    source.write_text("\n".join(lines) + dice.choice(["", "\n"]))

    def run(roster: str, cut_at: int, patience: float, program: str = PROGRAM) -> int:
        with open(source) as rows_in, open(valley.dir / f"gauge-{g}.log", "a") as log:
            log.write(f"-- {roster}, to be ended at {cut_at}\n")
            log.flush()
            env = {**power, **disk.until(cut_at)}
            args = ["--roster", roster, "--key", f"sensors/{g}.key", "--spool", disk.folder]
            args += ["--pack"] * (g % 2 and program == PROGRAM)
            gauge = valley.spawn(f"gauge-{g}", "gauge", *args, stdin=rows_in, env=env, program=program)
        try:
            gauge.wait(patience)
        except subprocess.TimeoutExpired:
            gauge.kill()
        story.append((roster, cut_at, gauge.wait()))
        return gauge.returncode

    def is_logged() -> bool:  # A file that was saved to its end is read anew, as the documents say.
        return valley.run("backlog", disk.folder).stdout == "0 waiting\n" and any(
            parse(entry)[::3] == (g, rows[-1:]) for entry in valley.log()
        )

    if is_old := dice.random() < 0.4:  # The spool is an old copy, or the key was used elsewhere.
        story.append("old spool")
        valley.run(
            "gauge",
            "--key",
            f"sensors/{g}.key",
            "--spool",
            disk.folder,
            input="battery=1\n",
            check=True,
            executable=EARLIER,
        )
        valley.save([reading(g, 2 + i, 0, (4, 0, 1)) for i in range(dice.choice([1, 5, 100]))])
        disk.sync()
    for start in range(dice.randrange(1, 7)):
        roster = dice.choice(["roster.toml", "no-link.toml"])
        code = run(roster, dice.randrange(dice.choice([8, 20, 50])), 1.5, PROGRAM if start else EARLIER)
        if not start:
            yield rows, story, disk, is_old
        if code >= 0 or is_logged():
            break
        if cuts and dice.random() < 0.7:
            story.append("power cut")
            disk.cut_power(dice)
    else:
        run("roster.toml", -1, 40)
    yield rows, story, disk, is_old


with Valley(GAUGES, maker=EARLIER) as valley:
    valley.up(EARLIER)
    power, roster = valley.preload("synced"), (valley.dir / "roster.toml").read_text()
    (valley.dir / "no-link.toml").write_text(
        re.sub(r"http://127.0.0.1:\d(\d+)", r"http://127.0.0.77:1\1", roster)
    )
    with ThreadPoolExecutor(6) as pool:
        runs = [trial(g) for g in range(GAUGES)]
        list(pool.map(next, runs))
        valley.upgrade()
        trials = list(pool.map(next, runs))
    log = [parse(entry) for entry in valley.log()]
    for g, (rows, story, disk, is_old) in enumerate(trials):
        logged = [
            measurements[0]
            for sensor, _, _, measurements in log
            if sensor == g and measurements and measurements[0][0] != 4
        ]
        about = f"gauge {g} logged {len(logged)} of {len(rows)} rows, after {story}"
        sound = valley.need(set(logged) <= set(rows), "whole-rows", about)
        sound &= valley.need(set(logged) >= set(rows), "gauge-keeps", about)
        sound &= valley.need(len(set(logged)) == len(logged), "gauge-once", about)
        sound &= valley.need(
            is_old or list(dict.fromkeys(logged)) == [row for row in rows if row in logged],
            "gauge-order",
            about,
        )
        sound &= valley.need(all(isinstance(step, str) or step[2] <= 0 for step in story), "stays-up", about)
        if sound:
            shutil.rmtree(disk.folder)
        shutil.rmtree(disk.synced)
