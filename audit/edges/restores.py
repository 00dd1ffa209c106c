"""P106, P109, P115 and P121. Over TLS and with logins, a valley under load loses every disk, and is restored
from an archive that lacks its last seconds. Nothing that it held may change, no lost receipt may pass, no
gate may say clear on the lost log, and each gauge must own up to just the rows that are gone."""

import json
import os
import shutil
import subprocess
import threading
import time
from typing import Any

from packs import rows_of
from valley import PORT, Valley, dice, parse

GAUGES, RIVER, NODES = 6, 6, range(4)
RULES = f"""sender = "check@example.org"
[[rule]]
name = "river"
gauges = {{ gauge-{RIVER} = {RIVER} }}
kind = "level"
above = 3.0
silent_after = "1h"
headline = "High"
"""
CERTIFICATES = """umask 077
new="openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2"
$new -subj /CN=CA -keyout ca.key -out ca.pem
$new -subj /CN=CA -keyout other.key -out other.pem
$new -subj /CN=node -keyout tls.key -out tls.pem -CA ca.pem -CAkey ca.key \
  -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:127.0.0.1
openssl rand -hex 16 > token
openssl rand -hex 16 > other.token
"""


def run(*args: object) -> str:
    return valley.run(*args, check=True).stdout


def kill(*processes: subprocess.Popen[Any]) -> None:
    for process in processes:
        process.kill()
        process.wait()


def make_private() -> None:
    """Moves the running valley to TLS, as docs/tls.md says."""
    subprocess.run(["sh", "-ec", CERTIFICATES], cwd=valley.dir, check=True, capture_output=True)
    valley.env |= {"TIDEWATCH_CA": "ca.pem", "TIDEWATCH_TOKEN_FILE": "token"}
    configs = {path: path.read_text() for path in valley.dir.glob("node-*/node.toml")}

    def restart(allow_plain: str) -> None:
        kill(*valley.nodes.values())
        for path, text in configs.items():
            tls = f'{{ cert = "../tls.pem", key = "../tls.key", allow_plain = {allow_plain} }}'
            path.write_text(f'tokens = "../token"\ntls = {tls}\n{text}')
        valley.start(*NODES)
        report(1)

    restart("true")
    for node in NODES:
        run("roster", "set-node", node, "--http", f"https://127.0.0.1:{PORT + node}")
        run("roster", "sign", "--key", "holder-0.key", "--yes")
        run("roster", "apply")
        (valley.dir / "change.toml").unlink(missing_ok=True)
    restart("false")


def check_private() -> None:
    valley.need(valley.ask(0, "/v1/log?from=0")[0] == 426, "private", "plain HTTP is served")
    for option in (["--token-file", "other.token"], ["--ca", "other.pem"]):
        for command in (["tail", "--once"], ["history", RIVER], ["receipt", 1]):
            done = valley.run(*command, *option, timeout=120)
            valley.need(done.returncode and not done.stdout, "private", (command, option, done.stdout))


def check_renewal() -> None:
    """The nodes' token is withdrawn, and another takes its place."""
    shutil.copy(valley.dir / "token", valley.dir / "old.token")
    os.rename(valley.dir / "other.token", valley.dir / "token")
    time.sleep(3)
    for name in ("old.token", "token"):
        done = valley.run("receipt", 1, "--token-file", name)
        valley.need((done.returncode == 0) == (name == "token"), "renews", f"{name}: {done.stderr}")


def report(level: int) -> str:
    return run("submit", "--key", f"sensors/{RIVER}.key", "--timeout", "50s", f"level={level}")


def gauge(g: int, *source: str) -> subprocess.Popen[Any]:
    options = ["--key", f"sensors/{g}.key", "--spool", f"spool-{g}", "--node", g % 4]
    return valley.spawn(f"gauge-{g}", "gauge", *options, *source, "rows")


def write_rows() -> None:
    with open(valley.dir / "rows", "a", buffering=1) as file:
        while not has_ended.wait(0.125):
            written.append(100_000 + len(written))
            print(f"time={time.time():.3f},flow={written[-1]}", file=file)


def harm(seconds: float) -> None:
    """Kills one node at a time, and the gauges with odd numbers."""
    for _ in range(int(seconds / 2)):
        node, g = dice.choice(NODES), dice.randrange(1, GAUGES, 2)
        kill(valley.nodes[node], gauges[g])
        valley.start(node)
        gauges[g] = gauge(g, "--follow")
        time.sleep(2)


def outage() -> None:
    """It lasts long enough for the gauges to pack."""
    kill(*valley.nodes.values())
    time.sleep(14)
    valley.start(*NODES)
    report(1)


def follow(name: str) -> subprocess.Popen[Any]:
    options = ["--rules", "rules.toml", "--state", f"{name}.state", "--bookmark", f"{name}.bookmark"]
    return valley.spawn(name, "follow", *options, "--light" if "light" in name else "--whole-log")


def gate(name: str) -> int:
    return valley.run("gate", "river", "--state", f"{name}.state").returncode


def entries(text: str) -> dict[int, str]:
    return {int(line["index"]): line["entry"] for line in map(json.loads, text.splitlines())}


def rows(log: dict[int, str], g: int) -> dict[int, int | None]:
    """A gauge's values by their numbers. A gap has none, under its last number."""
    parsed = (parse(row) for entry in log.values() for row in rows_of(bytes.fromhex(entry)))
    return {number: values[0][2] if values else None for sensor, number, _, values in parsed if sensor == g}


def restore() -> None:
    kill(*valley.nodes.values())
    for node in NODES:
        os.rename(valley.dir / f"node-{node}/data", valley.dir / f"node-{node}/lost")
    run("restore", "propose", "archive")
    run("roster", "sign", "--key", "holder-0.key", "--yes")
    for node in range(3):
        vote = run("restore", "node", "--config", f"node-{node}/node.toml", "archive")
        (valley.dir / f"vote-{node}.json").write_text(vote)
    run("restore", "seal", "vote-0.json", "vote-1.json", "vote-2.json")
    valley.start(*NODES)


def check_gauge(g: int) -> None:
    own, gone = rows(final, g), set(rows(lost, g).items()) - set(rows(archived, g).items())
    values = [value for value in own.values() if value]
    missing = set(written) - set(values)
    valley.need(values == sorted(set(values)), "gauge-keeps", f"gauge {g} has rows twice, or out of turn")
    valley.need(not missing, "gauge-keeps", f"gauge {g} lacks {sorted(missing)}")
    valley.need(not gone or None in own.values(), "owns-up", f"gauge {g} signed no gap")
    for number, value in gone:
        valley.need(own.get(number) in (None, value), "one-payload", f"gauge {g} used {number} again")


with Valley(GAUGES + 1) as valley:
    written: list[int] = []
    has_ended = threading.Event()
    (valley.dir / "rules.toml").write_text(RULES)
    make_private()
    logger = threading.Thread(target=write_rows, daemon=True)
    logger.start()
    gauges = [gauge(g, "--follow") for g in range(GAUGES)]
    followers = {name: follow(name) for name in ("light", "whole", "restarted-light", "restarted-whole")}
    lost_tail = valley.spawn("lost", "tail", "--from", 0, "--json", stderr=subprocess.DEVNULL)
    outage()
    harm(6)
    kept_receipt = report(1)
    run("archive", "copy", "--once", "--segment-entries", 512, "archive")
    archived = entries(run("archive", "export", "--format", "json", "archive"))
    outage()
    harm(6)
    lost_receipt, lost_evidence = report(1), run("evidence", RIVER)
    time.sleep(3)
    for name in followers:
        valley.need(gate(name) == 0, "gate-true", f"{name} is not clear before the loss")
    kill(followers["restarted-light"], followers["restarted-whole"], valley.nodes[2], valley.nodes[3])
    time.sleep(4)
    kill(lost_tail)
    lost = entries((valley.dir / "lost.log").read_text())

    restore()
    report(4)
    followers |= {name: follow(name) for name in followers if "restarted" in name}
    time.sleep(5)
    for _ in range(20):  # The restored log outgrows the lost one meanwhile.
        harm(2)
        for name in followers:
            valley.need(gate(name) != 0, "gate-safe", f"{name} says clear in a flood")
    for name, process in followers.items():
        said = (valley.dir / f"{name}.log").read_text()
        valley.need("fork" in said, "says-fork", f"{name} said only: {said[-300:]}")
        kill(process)
    followers = {name: follow(name) for name in followers}
    for _ in range(16):
        time.sleep(0.5)
        for name in followers:
            valley.need(gate(name) != 0, "gate-safe", f"{name} says clear after a restart")
    kill(*followers.values())
    for command in (["archive", "copy", "--once"], ["audit"]):
        done = valley.run(*command, "archive")
        valley.need(done.returncode == 0, "true-archive", f"{command}: {done.stderr}")
    for text, code in ((kept_receipt, 0), (lost_receipt, 1), (lost_evidence, 1)):
        done = valley.run("verify", input=text)
        valley.need(done.returncode == code, "true-tools", f"verify gave {done.returncode} for {text[:60]}")

    has_ended.set()
    logger.join()
    kill(*gauges)
    for process in [gauge(g, "--growing", "--file") for g in range(GAUGES)]:
        process.wait(60)
    final = entries(run("tail", "--from", 0, "--once", "--json"))
    valley.need(archived.items() < lost.items(), "loses", "the archive lacked nothing")
    valley.need(max(final) > max(lost), "loses", "the restored log is still the shorter")
    valley.need(archived.items() <= final.items(), "durable", "an archived entry has changed")
    for g in range(GAUGES):
        check_gauge(g)
    check_private()
    check_renewal()

    kill(valley.nodes[0])
    shutil.rmtree(valley.dir / "node-0/data")
    os.rename(valley.dir / "node-0/lost", valley.dir / "node-0/data")
    valley.start(0)
    code = valley.nodes[0].wait(60)
    said = (valley.dir / "node-0.log").read_text()[-600:]
    valley.need(code and "fork" in said, "says-fork", f"an old disk ended with {code}: {said}")
    report(4)
