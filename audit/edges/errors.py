"""P32, P63, P68 and P86. One call to the disk fails, or all from then on, in a node that the quorum needs
and in gauges. Each may go on or stop with a reason. After a restart nothing may be missing or doubled. It
needs strace."""

import os
import random
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from valley import SEED, Measurement, Valley, dice, failing, parse, reading

GAUGES = int(os.environ.get("GAUGES", 100))


def trial(g: int) -> tuple[list[Measurement], list[object]]:
    dice, rest = random.Random(f"{SEED} {g}"), [b""]
    story: list[object] = []
    rows: list[Measurement] = []
    reader, writer = os.pipe()

    def feed() -> None:
        values = range(len(rows) + 1, len(rows) + dice.choice([2, 5, 500]))
        text = rest.pop() + "".join(f"{100_000 + value}\n" for value in values).encode()
        cut = len(text) - dice.choice([0, 3])
        os.write(writer, text[:cut])
        rest.append(text[cut:])
        rows.extend((3, 0, 100_000 + value) for value in values)

    args = ["gauge", "--key", f"sensors/{g}.key", "--spool", f"spool-{g}"]
    os.write(writer, b"flow\n")
    for _ in range(dice.randrange(1, 4)):
        fault = failing(dice, 10)
        gauge = valley.spawn(f"gauge-{g}", *args, stdin=reader, before=fault)
        for _ in range(4):
            feed()
            time.sleep(0.15)
        gauge.send_signal(dice.choice([signal.SIGTERM, signal.SIGKILL]))
        try:
            story.append((fault[-1], gauge.wait(20)))
        except subprocess.TimeoutExpired:
            gauge.kill()
            story.append((fault[-1], gauge.wait(), "would not stop"))
    os.write(writer, rest.pop())
    os.close(writer)
    story.append(valley.spawn(f"gauge-{g}", *args, stdin=reader).wait(60))
    os.close(reader)
    return rows, story


with Valley(GAUGES + 1) as valley:
    valley.up()
    with ThreadPoolExecutor(6) as pool:
        trials = list(pool.map(trial, range(GAUGES)))
    log = [parse(entry) for entry in valley.log()]
    for g, (rows, story) in enumerate(trials):
        logged = [measurements[0] for sensor, _, _, measurements in log if sensor == g and measurements]
        about, values = (
            f"gauge {g} logged {len(logged)} of {len(rows)} rows, after {story}",
            [value for *_, value in logged],
        )
        valley.need(all(kind == 3 for kind, *_ in logged), "keeps-header", about)
        valley.need(set(values) <= {value for *_, value in rows}, "whole-rows", about)
        valley.need(set(values) >= {value for *_, value in rows}, "gauge-keeps", about)
        valley.need(len(set(values)) == len(values), "gauge-once", about)
        valley.need("panicked" not in (valley.dir / f"gauge-{g}.log").read_text(), "stays-up", about)

    valley.nodes[3].kill()
    number, receipts = 1, {}
    for _ in range(16):
        valley.nodes[0].kill()
        valley.nodes[0].wait()
        fault, deadline = failing(dice, 60), time.time() + 4
        valley.start(0, before=fault)
        while valley.nodes[0].poll() is None and time.time() < deadline:
            entries = [valley.sign(reading(GAUGES, number + i, 0, (1, 0, 1))).hex() for i in range(64)]
            code, answer = valley.ask(dice.randrange(3), "/v1/entries?wait_ms=300", {"entries": entries})
            receipts.update(
                {o["index"]: o["entry"] for o in (answer or {}).get("outcomes", []) if o["state"] == "saved"}
            )
            number += 64 * (code == 200)
        valley.nodes[0].terminate()
        valley.need(
            valley.nodes[0].wait(50) in (0, 1, -15),
            "stops-clean",
            f"exit code {valley.nodes[0].returncode} after {fault[-1]}",
        )
        valley.start(0)
        valley.ready(0)
    by_index = valley.by_index()
    for index, entry in receipts.items():
        valley.need(index in by_index and by_index[index].hex() == entry, "durable", f"index {index}")
    valley.need(valley.run("audit", "--node", "0,1,2").returncode == 0, "true-tools", "the audit failed")
