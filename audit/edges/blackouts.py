"""P3 and P30. All nodes lose their power at once, at a sync of one of them, also in recovery and in a clean
stop. What was not synced is torn or scrambled. No receipt may be lost, and no node may call its journal
lost."""

import shutil
import threading
import time

from power import Disk
from valley import EARLIER, PROGRAM, Valley, dice, reading

GAUGES, CUTS = 4, 24
receipts: dict[int, set[str]] = {}
is_loading = True


def gauge(sensor: int) -> None:
    number = 1
    while is_loading:
        entries = [
            valley.sign(reading(sensor, number + i, 0, *[(1, 0, number)] * 16)).hex()
            for i in range(1 + number * 7 % 64)
        ]
        code, answer = valley.ask((sensor + number) % 4, "/v1/entries?wait_ms=1000", {"entries": entries})
        for outcome in answer.get("outcomes", []) if code else []:
            if outcome["state"] == "saved":
                receipts.setdefault(outcome["index"], set()).add(outcome["entry"])
        number += len(entries) * (code == 200)
        time.sleep(0.05)


def check_nodes() -> None:
    for node in range(4):
        code, status = valley.ask(node, "/v1/status")
        if code == 200:
            valley.need(
                not status["protocol"]["journal_lost"], "no-false-loss", f"node {node}, after cut {cut}"
            )


with Valley(GAUGES, maker=EARLIER) as valley:
    valley.up(EARLIER)
    for node, process in valley.nodes.items():
        process.terminate()
        process.wait()
        (valley.dir / f"disk-{node}").mkdir()
        shutil.move(valley.dir / f"node-{node}/data", valley.dir / f"disk-{node}/data")
        (valley.dir / f"node-{node}/data").symlink_to(f"../disk-{node}/data")
    power, disks = valley.preload("synced"), [Disk(valley.dir / f"disk-{node}/data") for node in range(4)]
    gauges = [threading.Thread(target=gauge, args=[sensor], daemon=True) for sensor in range(GAUGES)]
    for thread in gauges:
        thread.start()
    for cut in range(CUTS):
        most, stop_at = dice.choice([20, 100, 1500, 1500]), time.time() + dice.choice([4, 9])
        for node, disk in enumerate(disks):
            valley.start(
                node,
                env={**power, **disk.until(dice.randrange(most // 2, most))},
                program=EARLIER if cut < 6 else PROGRAM,
            )
        while all(process.poll() is None for process in valley.nodes.values()):
            if stop_at and time.time() > stop_at:
                valley.nodes[dice.randrange(4)].terminate()
                stop_at = 0
            check_nodes()
            time.sleep(0.05)
        for process in valley.nodes.values():
            process.kill()
        for node, disk in enumerate(disks):
            valley.need(
                valley.nodes[node].wait() <= 0, "stays-up", f"node {node} ended by itself, before cut {cut}"
            )
            if (
                dice.random() < 0.8
            ):  # Otherwise it was only killed, and the next cut takes what it had not synced.
                disk.cut_power(dice, scrambles=True)
    is_loading = False
    valley.up()
    check_nodes()
    log = valley.by_index()
    for index, entries in list(receipts.items()):
        valley.need(index in log and entries == {log[index].hex()}, "durable", f"index {index}")
    valley.need(len(receipts) > 2000, "durable", "the run did next to nothing")
    for process in valley.nodes.values():
        process.terminate()
        process.wait()
    audit = valley.run("audit", *(disk.folder for disk in disks))
    valley.need(audit.returncode == 0, "true-tools", audit.stdout + audit.stderr)
