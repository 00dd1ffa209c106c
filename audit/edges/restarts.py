"""P77 and P80. Gauges with every fault of time feed followers: one that is left alone, one that keeps being
stopped and killed, one whose disk fails now and then, one that loses power, and one that starts at the end.
All must write the same documents, and `verify` must pass them."""

import json
import re
import signal
import time
from collections.abc import Iterator
from subprocess import Popen
from typing import Any

from power import Disk
from valley import EARLIER, Valley, dice, failing, gap, reading

# A backlog that is out of order has no all-clears, so further gauges keep theirs in order. They are in
# agreements too, of which the first has one disorderly gauge.
DISORDERLY, ORDERLY, MINUTE = 48, 12, 60_000
# Two followers may be given different seals for one reading.
SEALED = r'(?s)<resource>.*</resource>|"path":[^<]*'
RULES = [
    'kind = "level"\nabove = 3.0\nclear = 2.0\nhold = "3m"',
    'kind = "level"\ntake = "rise"\nwindow = "10m"\nabove = 1.5\nclear = 0.5\nsilent_after = "5m"',
    'kind = "rain"\ntake = "sum"\nwindow = "10m"\nabove = 20\nclear = 8\nhold = "2m"\nsilent_after = "5m"',
    'kind = "rain"\ntake = "sum"\nwindow = "1h"\nabove = 90',
]


def samples(at: int, is_orderly: bool) -> Iterator[tuple[int, ...] | None]:
    """A logger's times, levels and rain, and None for a gap."""
    sent: list[tuple[int, ...]] = []
    held: list[tuple[int, ...]] = []
    level, wet = 1000, False
    while True:
        at += MINUTE if is_orderly else dice.choice([MINUTE] * 6 + [0, 1000, dice.randrange(4 * MINUTE)])
        wet ^= dice.random() < 0.08
        level = max(0, min(5000, level + dice.randrange(-100, 600) * (1 if wet else -1)))
        sent.append((at, level, dice.choice([2, 2, 5, 9]) if wet else dice.choice([0, 0, 0, 1])))
        fault, jump = dice.randrange(120), dice.choice([2, 7, 30, 200, 3000, 600_000]) * MINUTE
        if is_orderly:
            yield sent[-1]
        elif fault < 2:
            yield from sent[-dice.choice([2, 5, 30, 70]) :][:: dice.choice([1, 1, -1])]
        elif fault == 2:
            at += jump * dice.choice([1, -1])
        elif fault == 3:
            yield (at + jump * dice.choice([1, -1]), *sent[-1][1:])
        elif fault == 4:
            yield None
        elif fault < 9:
            held.append(sent[-1])
        elif fault < 11:
            yield from held[:: dice.choice([1, -1])]
            held.clear()
        else:
            yield sent[-1]


def follow(valley: Valley, name: str, **options: Any) -> Popen[Any]:
    files = ["--state", f"{name}.state", "--alerts", name, "--bookmark", f"{name}.disk/folder/bookmark"]
    (valley.dir / f"{name}.disk/folder").mkdir(parents=True, exist_ok=True)
    return valley.spawn(name, "follow", "--rules", "rules.toml", *files, **options)


def documents(valley: Valley, name: str, size: int) -> tuple[dict[str, str], dict[str, object]]:
    deadline = time.time() + 60
    while (
        not (state := valley.dir / f"{name}.state").exists() or json.loads(state.read_text())["index"] < size
    ):
        assert time.time() < deadline, f"{name} has not read the log"
        time.sleep(0.2)
    found: dict[str, str] = {}
    count = -1
    while len(found) != count:
        count = len(found)
        time.sleep(3)
        found = {f.name: re.sub(SEALED, "", f.read_text()) for f in (valley.dir / name).glob("[!.]*.xml")}
    return found, {
        rule: (s["high"], s["changes"]) for rule, s in json.loads(state.read_text())["rules"].items()
    }


def is_of_orderly(document: str) -> bool:
    return all(int(gauge) >= DISORDERLY for gauge in re.findall(r"gauge-(\d+)", document))


def is_of_disorderly(file: str, document: str) -> bool:
    """One agreement has gauges of both sorts."""
    return not is_of_orderly(document) and not re.search(rf"-two-\d-{DISORDERLY - 1}\b", file)


def is_derivable(file: str, document: str) -> bool:
    """It is not if it rests on the upgrade, or on 0.1.0's view of disorder."""
    if ">rulesVersion<" not in document:
        return "-each-" in file and is_of_orderly(document)
    return ">from<" in document


with Valley(DISORDERLY + ORDERLY, maker=EARLIER) as valley:
    text = 'sender = "check@example.org"\n'
    for i, rule in enumerate(RULES):
        text += f'[[rule]]\nname = "each-{i}"\nheadline = "High"\n{rule}\n'
        for first in *range(0, 12, 3), *range(DISORDERLY - 1, DISORDERLY + ORDERLY - 3, 3):
            gauges = ", ".join(f"gauge-{g} = {g}" for g in range(first, first + 3))
            text += f'[[rule]]\nname = "two-{i}-{first}"\nheadline = "High"\nagree = 2\n'
            text += f"gauges = {{ {gauges} }}\n{rule}\n"
    (valley.dir / "rules.toml").write_text(text)
    valley.up(EARLIER)
    start = int(time.time() * 1000) - 240 * MINUTE
    loggers, size = [samples(start, g >= DISORDERLY) for g in range(DISORDERLY + ORDERLY)], 0
    follow(valley, "steady")
    restarted, ailing = follow(valley, "restarted"), follow(valley, "ailing")
    upgraded, power = follow(valley, "upgraded", program=EARLIER), valley.preload("synced")
    disk = Disk(valley.dir / "unplugged.disk/folder")
    unplugged = follow(valley, "unplugged", env={**power, **disk.until(-1)})
    for number in range(1, 241):
        if number == 120:
            valley.need(upgraded.poll() is None, "stays-up", "the follower ended before its upgrade")
            upgraded.terminate()
            upgraded.wait()
            valley.upgrade()
            upgraded = follow(valley, "upgraded")
        payloads = []
        for g, logger in enumerate(loggers):
            s = next(logger)
            payloads.append(
                reading(g, number, s[0], (1, -3, s[1]), (2, 0, s[2])) if s else gap(g, number, number)
            )
        size = valley.save(payloads)["seal"]["head"]["size"]
        if dice.random() < 0.3:
            time.sleep(0.25)
            valley.need(restarted.poll() is None, "stays-up", "the follower ended by itself")
            restarted.send_signal(dice.choice([signal.SIGTERM] * 4 + [signal.SIGKILL]))
            restarted.wait()
            restarted = follow(valley, "restarted")
            ailing.terminate()
            ailing.wait()
            ailing = follow(valley, "ailing", before=failing(dice, 10))
            unplugged.terminate()
            valley.need(unplugged.wait() <= 0, "stays-up", "the follower failed after a power cut")
            disk.cut_power(dice, scrambles=True)
            unplugged = follow(valley, "unplugged", env={**power, **disk.until(dice.randrange(60))})
    for name, follower in ("ailing", ailing), ("unplugged", unplugged):
        follower.terminate()
        follower.wait()
        follow(valley, name)
    follow(valley, "late")
    time.sleep(12)  # An all-clear waits for log time to move on.
    steady, rules = documents(valley, "steady", size)
    for name in "restarted", "ailing", "unplugged", "late":
        found, own = documents(valley, name, size)
        drafts = [file.name for file in (valley.dir / name).iterdir() if file.suffix != ".xml"]
        valley.need(not drafts, "leaves-nothing", f"{name} has left {drafts}")
        for file in sorted(steady.keys() | found.keys()):
            valley.need(
                steady.get(file) == found.get(file),
                "same-alerts",
                f"{file} of {name}: {file in steady}, {file in found}",
            )
        valley.need(
            own == rules,
            "same-alerts",
            f"{name} ends with other states: {[r for r in rules if rules[r] != own[r]]}",
        )
    valley.need(len(steady) > 500, "same-alerts", "the run did next to nothing")
    alerts = [re.findall(r"gauge-(\d+)", text)[0] for text in steady.values() if "<msgType>Alert<" in text]
    count = sum(int(gauge) < DISORDERLY for gauge in alerts)
    valley.need(count > 400, "same-alerts", f"only {count} alerts in disorder, so floods have shared them")
    disorderly = [text for file, text in steady.items() if is_of_disorderly(file, text)]
    cleared = sum("<msgType>Update<" in text for text in disorderly)
    said = f"gauges in disorder have {len(disorderly)} documents, of which {cleared} are all-clears"
    valley.known_issue(len(disorderly) > 500, len(disorderly) > 400, "same-alerts", said)
    valley.need(len(steady) - len(alerts) > 50, "same-alerts", "next to no all-clears")
    ended = sum("-two-" in file and "<msgType>Update<" in text for file, text in steady.items())
    print(f"{len(steady)} documents: {count} alerts in disorder, {ended} all-clears of agreements")
    valley.need(ended > 20, "same-alerts", f"only {ended} all-clears of agreements")
    verdict = valley.run(
        "verify", "--rules", "rules.toml", *(f"steady/{file}" for file in sorted(steady)), timeout=200
    )
    valley.need(
        verdict.returncode == 0, "true-tools", f"exit code {verdict.returncode}: {verdict.stderr[-400:]}"
    )
    # Earlier rules may have written other documents, but no false one.
    found, _ = documents(valley, "upgraded", size)
    verdict = valley.run(
        "verify", "--rules", "rules.toml", *(f"upgraded/{file}" for file in sorted(found)), timeout=200
    )
    valley.need(
        verdict.returncode in (0, 3),
        "true-tools",
        f"exit code {verdict.returncode} after an upgrade: {verdict.stderr[-400:]}",
    )
    derivable = [f"upgraded/{file}" for file in sorted(found) if is_derivable(file, found[file])]
    verdict = valley.run("verify", "--rules", "rules.toml", *derivable, timeout=200)
    print(f"{len(derivable)} of the upgraded follower's {len(found)} documents must be verified")
    valley.need(
        verdict.returncode == 0, "true-tools", f"{verdict.stdout.count('UNVERIFIED')} of those are not"
    )
