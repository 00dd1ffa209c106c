"""P120. The thief of a gauge's key hands readings to every node as fast as they are taken, while nodes are
killed. He may log a day's allowance at most, and an honest gauge must notice nothing."""

import threading
import time

from valley import Valley, dice, parse, reading

STOLEN, HONEST, NODES = 0, 1, range(4)
HOURLY, SPELLS = 20, 8


def steal() -> None:
    last = 0
    while not has_ended.wait(0.01):
        entries = [valley.sign(reading(STOLEN, last + i, 0, (1, 0, 1))).hex() for i in range(1, 65)]
        code, answer = valley.ask(dice.choice(NODES), "/v1/entries?wait_ms=500", {"entries": entries})
        last += sum(outcome["state"] == "saved" for outcome in answer.get("outcomes", [])) if code else 0


with Valley(2) as valley:
    valley.up()
    valley.run("roster", "set-gauge", STOLEN, "--allowance", HOURLY, check=True)
    valley.run("roster", "sign", "--key", "holder-0.key", "--yes", check=True)
    valley.run("roster", "apply", check=True)
    has_ended = threading.Event()
    threading.Thread(target=steal, daemon=True).start()
    for spell in range(SPELLS):
        victims = dice.sample(NODES, [0, 0, 1, 4][spell % 4])
        for node in victims:
            valley.nodes[node].kill()
            valley.nodes[node].wait()
        valley.start(*victims)
        valley.ready(*NODES)
        time.sleep(4)
        began = time.time()
        valley.save([reading(HONEST, spell + 1, 0, (1, 0, 1))])
        valley.need(time.time() < began + 3, "timely", f"an honest reading took {time.time() - began:.1f} s")
        count = sum(parse(entry)[0] == STOLEN for entry in valley.log())
        what = f"the thief has logged {count} in spell {spell}, after {len(victims)} kills"
        valley.need(0 < count <= 25 * HOURLY, "allowed", what)
    has_ended.set()
