"""P25 and P50. A node is paused with its clocks stopped, as a virtual machine is, or a suspended one's
steady clock. When it wakes, it must not tell an old last number, deny a receipt that was given meanwhile,
or say that it is ready without it."""

import signal
import struct
import time
from concurrent.futures import ThreadPoolExecutor

from valley import Valley, reading

with Valley(1) as valley, open(valley.dir / "behind", "wb", buffering=0) as clock:
    clock.write(bytes(8))
    valley.start(0, env={**valley.preload("frozen"), "BEHIND": str(clock.name)})
    valley.start(1, 2, 3)
    number, behind = 0, 0
    for _ in range(3):
        valley.ready(0, 1, 2, 3)
        valley.ask(0, "/v1/sensors/0")
        valley.nodes[0].send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        stopped_at = time.monotonic_ns()
        while time.monotonic_ns() < stopped_at + 4e9:
            number += 1
            index = valley.save([reading(0, number, 0, (1, 0, 1))], [1, 2, 3])["outcomes"][0]["index"]
        time.sleep(8)
        with ThreadPoolExecutor() as pool:
            last, receipt, ready = (
                pool.submit(valley.ask, 0, path)
                for path in ("/v1/sensors/0", f"/v1/receipts/{index}", "/readyz")
            )
            time.sleep(0.1)
            behind += time.monotonic_ns() - stopped_at - 1_000_000
            clock.seek(0)
            clock.write(struct.pack("<q", behind))
            valley.nodes[0].send_signal(signal.SIGCONT)
        code, answer = last.result()
        valley.need(
            code == 503 or answer["last"] == number,
            "not-old",
            f"last number {answer.get('last')}, where {number} was saved 8 s before",
        )
        valley.need(receipt.result()[0] != 404, "not-old", "404 for a receipt that was given 8 s before")
        is_old = code == 200 and answer["last"] < number
        valley.need(
            ready.result()[0] != 200 or not is_old, "says-unwell", "ready, with a log that is 8 s old"
        )

    valley.ready(0, 1, 2, 3)
    for process in valley.nodes.values():
        process.send_signal(signal.SIGSTOP)
    time.sleep(8)
    clock.seek(0)
    clock.write(struct.pack("<q", behind + 7_990_000_000))
    valley.nodes[0].send_signal(signal.SIGCONT)
    valley.need(valley.ask(0, "/readyz")[0] != 200, "says-unwell", "ready, 8 s into an outage")
