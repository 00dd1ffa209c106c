"""P73 and P113. While alerts stand, gauges send failure codes, and followers are killed and started on
edited rules. No gate on a rule that holds may say clear, and each must say alert again."""

import itertools
import signal
import subprocess
import time
from typing import Any

from valley import Valley, dice, reading

EDITS, FOLLOWERS = 12, ("light", "whole-log", "unsealed")
LEVEL, RAIN = 1, 2
CLEAR, ALERT = 0, 10
HIGH, EBBING, WET, SILENT, CALM = range(5)
STANDING = {
    "high": (HIGH, 'kind = "level"\nabove = 3.0\nvalid = [-1, 12]'),
    "ebbing": (EBBING, 'kind = "level"\nabove = 3.0\nclear = 2.0'),
    "wet": (WET, 'kind = "rain"\ntake = "sum"\nwindow = "1h"\nabove = 20.0'),
    "silent": (SILENT, 'kind = "level"\ntake = "silence"\nabove = 1\nsilent_after = "6s"'),
}


def write_rules() -> None:
    """The standing rules keep their text, among others that come, go and change, in any order."""
    rules = list(STANDING.items())
    for other in dice.sample(range(4), dice.randrange(4)):
        rules.append((f"other-{other}", (dice.randrange(5), f'kind = "level"\nabove = {dice.randint(1, 6)}')))
    dice.shuffle(rules)
    tables = (
        f'[[rule]]\nname = "{name}"\ngauges = {{ gauge-{g} = {g} }}\nheadline = "High"\n{keys}\n'
        for name, (g, keys) in rules
    )
    (valley.dir / "rules.toml").write_text('sender = "check@example.org"\n' + "".join(tables))


def report(tenths: dict[int, int]) -> None:
    now_ms = int(time.time() * 1000)
    values = {g: (RAIN if g == WET else LEVEL, -1, value) for g, value in tenths.items()}
    valley.save([reading(g, next(numbers[g]), now_ms, value) for g, value in values.items()])


def follow(name: str) -> subprocess.Popen[Any]:
    files = ["--rules", "rules.toml", "--state", f"{name}.state", "--bookmark", f"{name}.bookmark"]
    return valley.spawn(name, "follow", f"--{name}", *files)


def await_alerts(may_be_clear: bool) -> None:
    awaited, deadline = set(itertools.product(FOLLOWERS, STANDING)), time.time() + 45
    while awaited and time.time() < deadline:
        report({CALM: 10})
        for name, rule in sorted(awaited):
            code = valley.run("gate", rule, "--state", f"{name}.state").returncode
            valley.need(may_be_clear or code != CLEAR, "gate-safe", f"{name} says that {rule} is clear")
            if code == ALERT:
                awaited.remove((name, rule))
    valley.need(not awaited, "keeps-alerts", f"no alert in {sorted(awaited)}")


with Valley(5) as valley:
    numbers = [itertools.count(1) for _ in range(5)]
    valley.up()
    write_rules()
    followers = [follow(name) for name in FOLLOWERS]
    report({HIGH: 40, EBBING: 40, WET: 150, SILENT: 10})
    report({EBBING: 25, WET: 160})
    await_alerts(may_be_clear=True)
    for _ in range(EDITS):
        failure = dice.choice([-99990, -79990, -9990])
        report({HIGH: dice.choice([failure, -20]), EBBING: failure, WET: failure, SILENT: failure})
        report({EBBING: 25, WET: 0})
        time.sleep(dice.uniform(0, 3))
        for name, follower in zip(FOLLOWERS, followers, strict=True):
            follower.send_signal(dice.choice([signal.SIGKILL, signal.SIGTERM]))
            follower.wait(30)
            (valley.dir / f"{name}.state").unlink(missing_ok=True)
            if dice.random() < 0.25:
                (valley.dir / f"{name}.bookmark.cache").unlink(missing_ok=True)
        write_rules()
        followers = [follow(name) for name in FOLLOWERS]
        await_alerts(may_be_clear=False)
        if valley.broken:
            break
