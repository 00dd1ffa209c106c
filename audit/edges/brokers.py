"""P66. Gauges take messages without times from Mosquitto. They are killed at a sync, lose their power
there, or have calls to the disk fail, with and without a link. Each message must be logged once."""

import os
import random
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from power import Disk
from valley import PORT, SEED, Valley, failing, parse

GAUGES, BROKER = int(os.environ.get("GAUGES", 60)), str(PORT + 9)


def trial(g: int) -> tuple[int, list[object]]:
    dice, disk, count = random.Random(f"{SEED} {g}"), Disk(valley.dir / f"disk-{g}/spool"), 0
    story: list[object] = []
    args = [
        "gauge",
        "--key",
        f"sensors/{g}.key",
        "--spool",
        disk.folder,
        "--mqtt",
        f"127.0.0.1:{BROKER}",
        "--topic",
        f"g/{g}",
    ]
    rosters = "roster.toml", "no-link.toml"
    gauge = valley.spawn(f"gauge-{g}", *args, "--roster", dice.choice(rosters))
    while f" g/{g}\n" not in (valley.dir / "broker.log").read_text():
        time.sleep(0.05)
    gauge.kill()
    gauge.wait()
    disk.sync()
    for _ in range(dice.randrange(1, 6)):
        cut_at, fault = dice.randrange(dice.choice([10, 40])), dice.choice([[], [], failing(dice, 10)])
        gauge = valley.spawn(
            f"gauge-{g}",
            *args,
            "--roster",
            dice.choice(rosters),
            env={} if fault else {**power, **disk.until(cut_at)},
            before=fault,
        )
        for _ in range(3):
            values = range(count, count := count + dice.choice([1, 3, 60]))
            lines = "".join(f"rain={value}\n" for value in values)
            subprocess.run(
                ["mosquitto_pub", "-p", BROKER, "-q", "1", "-t", f"g/{g}", "-l"],
                input=lines,
                text=True,
                check=True,
            )
        dice.choice([gauge.kill, gauge.terminate])()
        story.append((fault[-1:] or cut_at, gauge.wait(30)))
        if fault:
            disk.sync()
        elif dice.random() < 0.7:
            story.append("power cut")
            disk.cut_power(dice)
    gauge, deadline = valley.spawn(f"gauge-{g}", *args), time.time() + 15
    while time.time() < deadline and (valley.ask(g % 4, f"/v1/sensors/{g}")[1] or {}).get("last", 0) < count:
        time.sleep(0.2)
    time.sleep(1)
    gauge.kill()
    return count, story


with Valley(GAUGES) as valley:
    (config := valley.dir / "broker.conf").write_text(
        f"listener {BROKER} 127.0.0.1\nallow_anonymous true\nmax_queued_messages 0\nlog_type subscribe\n"
    )
    valley.spawn("broker", "-c", config, program="/usr/sbin/mosquitto")
    valley.up()
    power, roster = valley.preload("synced"), (valley.dir / "roster.toml").read_text()
    (valley.dir / "no-link.toml").write_text(re.sub(r"http://127.0.0.1:", "http://127.0.0.77:", roster))
    with ThreadPoolExecutor(8) as pool:
        trials = list(pool.map(trial, range(GAUGES)))
    log = [parse(entry) for entry in valley.log()]
    for g, (count, story) in enumerate(trials):
        values = [measurements[0][2] for sensor, _, _, measurements in log if sensor == g and measurements]
        about = f"gauge {g} logged {len(values)} of {count} messages, after {story}"
        valley.need(set(values) == set(range(count)), "mqtt-keeps", about)
        valley.need(len(set(values)) == len(values), "mqtt-once", about)
