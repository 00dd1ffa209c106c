"""P63 and P66. Gauges follow files that are written in pieces and rotated, also while no gauge runs. They
are stopped, killed, and lose their power at a sync. The log must then have each row once, whole and in
order."""

import os
import random
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from power import Disk
from valley import SEED, Valley, parse

GAUGES = int(os.environ.get("GAUGES", 60))


class Logger:
    """It numbers its rows in their values. A rotation falls between two of them."""

    def __init__(self, file: Path, dice: random.Random) -> None:
        self.file, self.dice, self.is_dated = file, dice, dice.random() < 0.4
        self.count, self.rotations, self.unwritten = 0, 0, ""
        file.parent.mkdir()

    def write(self, rows: int, held_back: int = 0) -> None:
        text = self.unwritten
        for value in range(self.count, self.count + rows):
            text += f"time={1_700_000_000 + value}," * self.is_dated + f"flow={100_000 + value}\n"
        cut = len(text) - held_back
        self.count, self.unwritten = self.count + rows, text[cut:]
        with self.file.open("a") as out:
            out.write(text[:cut])

    def act(self) -> str:
        """Writes, or rotates as logrotate does, and says which."""
        how = self.dice.choice(["write"] * 4 + ["rename", "copy"])
        self.write(self.dice.choice([1, 1, 3, 200]), self.dice.choice([0, 3]) if how == "write" else 0)
        time.sleep(self.dice.choice([0.02, 0.1, 0.4]))
        if how != "write":
            for age in range(self.rotations, 0, -1):
                os.rename(f"{self.file}.{age}", f"{self.file}.{age + 1}")
            if how == "rename":
                os.rename(self.file, f"{self.file}.1")
            else:
                shutil.copyfile(self.file, f"{self.file}.1")
            self.file.write_text("")
            self.rotations += 1
        return f"{how} at {self.count}"


def await_rows(g: int, count: int) -> None:
    deadline = time.time() + 20
    while time.time() < deadline and (valley.ask(g % 4, f"/v1/sensors/{g}")[1] or {}).get("last", 0) < count:
        time.sleep(0.2)


def trial(g: int) -> tuple[int, list[object]]:
    dice, disk = random.Random(f"{SEED} {g}"), Disk(valley.dir / f"disk-{g}/spool")
    logger = Logger(valley.dir / f"logger-{g}/weir.csv", dice)
    args = ["gauge", "--key", f"sensors/{g}.key", "--spool", disk.folder, "--follow", logger.file]
    story: list[object] = []
    logger.write(1)
    gauge = valley.spawn(f"gauge-{g}", *args, env={**power, **disk.until(-1)})
    await_rows(g, 1)  # A first start reads no rotated file.
    for _ in range(dice.randrange(2, 7)):
        story.extend(logger.act() for _ in range(dice.randrange(6)))
        dice.choice([gauge.kill, gauge.terminate])()
        story.append(gauge.wait(30))
        if dice.random() < 0.6:
            story.append("power cut")
            disk.cut_power(dice)
        story.extend(logger.act() for _ in range(dice.randrange(4)))
        story.append("start")
        gauge = valley.spawn(f"gauge-{g}", *args, env={**power, **disk.until(dice.randrange(60))})
    gauge.kill()
    gauge.wait()
    logger.write(1)
    gauge = valley.spawn(f"gauge-{g}", *args)
    await_rows(g, logger.count)
    time.sleep(1)
    gauge.kill()
    return logger.count, story


with Valley(GAUGES) as valley:
    valley.up()
    power = valley.preload("synced")
    with ThreadPoolExecutor(8) as pool:
        trials = list(pool.map(trial, range(GAUGES)))
    log = [parse(entry) for entry in valley.log()]
    for g, (count, story) in enumerate(trials):
        values = [cells[0][2] - 100_000 for sensor, _, _, cells in log if sensor == g and cells]
        lost = sorted(set(range(count)) - set(values))
        about = f"gauge {g} logged {len(values)} of {count} rows, lacking {lost[:3]}, after {story}"
        valley.need(set(values) <= set(range(count)), "whole-rows", about)
        valley.need(not lost, "gauge-keeps", about)
        valley.need(len(set(values)) == len(values), "gauge-once", about)
        valley.need(list(dict.fromkeys(values)) == sorted(set(values)), "gauge-order", about)
