"""P65 and P68. Gauges store rows with no link, and are stopped. One file of each spool is then damaged or
removed. That may cost no row, and none may come twice."""

import os
import random
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from valley import SEED, Valley, parse

GAUGES, ROWS = int(os.environ.get("GAUGES", 120)), 40


def rows(first: int, count: int) -> str:
    return "".join(f"flow={100_000 + value}\n" for value in range(first, first + count))


def trial(g: int) -> tuple[int, subprocess.CompletedProcess[str], str]:
    dice, spool = random.Random(f"{SEED} {g}"), valley.dir / f"spool-{g}"
    args, saved = ["gauge", "--key", f"sensors/{g}.key", "--spool", spool], dice.choice([0, 3, 30])
    if saved:
        valley.run(*args, input=rows(0, saved), check=True)
    gauge = valley.spawn(
        f"gauge-{g}", *args, "--roster", "no-link.toml", stdin=subprocess.PIPE, text=True, bufsize=1
    )
    assert gauge.stdin
    for value in range(saved, saved + ROWS):
        gauge.stdin.write(rows(value, 1))
        time.sleep(0.01)
    time.sleep(0.5)
    gauge.terminate()
    gauge.wait()
    backlog = valley.run("backlog", spool).stdout
    valley.need(backlog.startswith(f"{ROWS} waiting"), "true-backlog", f"gauge {g}: {backlog[:40]}")
    file = dice.choice(
        [file for file in sorted(spool.iterdir()) if file.is_file() and file.read_bytes().strip(b"\0")]
    )
    content = file.read_bytes()
    how, at = (
        dice.choice(["changed", "changed", "zeroed", "cut", "removed"]),
        dice.randrange(len(content.rstrip(b"\0"))),
    )
    sector = content[at - at % 512 :][:512]
    file.write_bytes(
        {
            "changed": content[:at] + bytes([content[at] ^ 1 << dice.randrange(8)]) + content[at + 1 :],
            "zeroed": content[: at - at % 512] + bytes(len(sector)) + content[at - at % 512 + 512 :],
        }.get(how, content[:at])
    )
    if how == "removed":
        file.unlink()
    last = valley.run(*args, input=rows(saved + ROWS, 5))
    return saved + ROWS + 5, last, f"gauge {g}, with {saved} saved and {file.name} {how} at {at}"


with Valley(GAUGES) as valley:
    valley.up()
    (valley.dir / "no-link.toml").write_text(
        re.sub(r"http://127.0.0.1:", "http://127.0.0.77:", (valley.dir / "roster.toml").read_text())
    )
    with ThreadPoolExecutor(6) as pool:
        trials = list(pool.map(trial, range(GAUGES)))
    log = [parse(entry) for entry in valley.log()]
    for g, (count, last, about) in enumerate(trials):
        own = [measurements for sensor, _, _, measurements in log if sensor == g]
        values = [measurements[0][2] - 100_000 for measurements in own if measurements]
        lost, about = (
            set(range(count)) - set(values),
            f"{about}, logged {len(values)} of {count}: {last.stderr[-200:]}",
        )
        valley.need(not lost and None not in own, "gauge-keeps", about)
        valley.need(len(set(values)) == len(values), "gauge-once", about)
