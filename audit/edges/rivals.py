"""P100 and P102. Two offices each revoke another gauge, and apply their changes to one roster at once, while
nodes are killed. Just one change may come into force, and each office must be told truly whether it did."""

import shutil
import time

from valley import Valley, dice, reading

RACES, OFFICES, NODES = 12, ("east", "west"), range(4)


def propose(office: str, gauge: int) -> None:
    folder = valley.dir / office
    (folder / "change.toml").unlink(missing_ok=True)
    for command in (["update"], ["revoke", str(gauge)], ["sign", "--key", "../holder-0.key", "--yes"]):
        valley.run("roster", *command, "--roster", "roster.toml", cwd=folder, check=True)


def race() -> list[int]:
    """Returns each office's exit code."""
    command = ["roster", "apply", "--roster", "roster.toml"]
    offices = [valley.spawn(office, *command, cwd=valley.dir / office) for office in OFFICES]
    time.sleep(dice.uniform(0, 0.5))
    victims = dice.sample(NODES, dice.choice([0, 1, 1, 2, 4]))
    for node in victims:
        valley.nodes[node].kill()
        valley.nodes[node].wait()
    valley.start(*victims)
    return [office.wait(150) for office in offices]


def is_refused(node: int, gauge: int) -> bool:
    body = {"entries": [valley.sign(reading(gauge, 1, began_ms, (1, -3, 1000))).hex()]}
    deadline = time.time() + 40
    while (code := valley.ask(node, "/v1/entries", body)[0]) not in (200, 422):
        assert time.time() < deadline, f"node {node} says {code} of gauge {gauge}"
        time.sleep(0.1)
    return code == 422


with Valley(2 * RACES) as valley:
    began_ms = int(time.time() * 1000)
    for office in OFFICES:
        (valley.dir / office).mkdir()
        shutil.copy(valley.dir / "roster.toml", valley.dir / office)
    valley.up()
    for first in range(0, 2 * RACES, 2):
        for gauge, office in enumerate(OFFICES, first):
            propose(office, gauge)
        codes = race()
        valley.need(codes.count(0) == 1, "one-change", f"the offices ended with {codes} at gauge {first}")
        valley.ready(*NODES)
        for gauge, code in enumerate(codes, first):
            for node in NODES:
                what = f"node {node} belies the exit code {code} for gauge {gauge}"
                valley.need(is_refused(node, gauge) == (code == 0), "true-changes", what)
