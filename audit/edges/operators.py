"""What an operator and a gate are promised beside the log: P24, P72, P78, P81, P82, P92 and P93."""

import re
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from valley import PORT, Valley, dice, reading

RULES = 'sender = "check@example.org"\n' + "".join(
    f'[[rule]]\nname = "r{g}"\ngauges = {{ gauge-{g} = {g} }}\nkind = "level"\nabove = 3\nheadline = "High"\n'
    for g in range(2)
)


def now_ms() -> int:
    return int(time.time() * 1000)


def seconds_until(rule: str, code: int, state: str = "state", *options: str) -> float:
    began = time.time()
    words = ["gate", rule, "--state", state, *options]
    while valley.run(*words).returncode != code and time.time() < began + 20:
        time.sleep(0.05)
    return time.time() - began


def stop(*nodes: int) -> None:
    for node in nodes:
        valley.nodes[node].terminate()
        valley.nodes[node].wait()


def round_now() -> int:
    _, page = valley.ask(0, "/v1/log?limit=1", headers={"Cache-Control": "max-stale"})
    return int(page["seal"]["head"]["round"])


def pace_and_freshness() -> None:
    first = round_now()
    time.sleep(15)
    valley.need(round_now() - first >= 9, "rests", f"{round_now() - first} rounds in 15 s of nonces")
    for seconds in 6, 25:
        for node in 1, 2:
            valley.nodes[node].send_signal(signal.SIGSTOP)
        waited = seconds_until("r0", 11)
        valley.need(waited < 5.5, "says-stale", f"clear for {waited:.1f} s of an outage")
        time.sleep(seconds - waited)
        for node in 1, 2:
            valley.nodes[node].send_signal(signal.SIGCONT)
        valley.ready(0, 1, 2, 3)
        waited = seconds_until("r0", 0)
        valley.need(waited < 3.5, "fresh-again", f"{waited:.1f} s after an outage of {seconds} s")


def seconds_at_both(code: int, *options: str) -> tuple[float, float]:
    whole = seconds_until("r0", code, "whole-state", *options)
    return whole, whole + seconds_until("r0", code, "state", *options)


def flapping() -> None:
    flaps = [
        reading(1, number, now_ms() + number // 100, (1, 0, 5 * (number % 2))) for number in range(1, 30_000)
    ]
    thief = threading.Thread(target=valley.save, args=[flaps])
    thief.start()
    number, slowest_clear = 1, 0.0
    while thief.is_alive():
        number += 1
        valley.save([reading(0, number, now_ms(), (1, 0, 5 - 5 * (number % 2)))])
        code = 10 - 10 * (number % 2)
        with ThreadPoolExecutor() as pool:
            trusting = pool.submit(seconds_at_both, code, "--trust-clock")
            default = seconds_at_both(code)
        for (whole, light), awaits_view in (trusting.result(), False), (default, code == 0):
            valley.need(whole < 1.5, "rations", f"another rule's state took {whole:.1f} s")
            if awaits_view:
                slowest_clear = max(slowest_clear, light)
            else:
                valley.need(light < 2.5, "rations", f"at a light follower it took {light:.1f} s")
        time.sleep(0.3)
    said = f"`clear` at a light follower took {slowest_clear:.1f} s"
    valley.known_issue(slowest_clear < 2.5, slowest_clear < 4.5, "rations", said)
    time.sleep(3)
    for folder in ("alerts", "whole-alerts"):
        names = [file.name for file in (valley.dir / folder).glob("*.xml")]
        valley.need(sum("-r1" in name for name in names) <= 256, "rations", f"{len(names)} files")
        valley.need(sum("-r0" in name for name in names) == number - 1, "rations", f"{folder} lacks some")


def page_and_defaults() -> None:
    page = valley.ask(0, "/")[1].decode()
    for path in re.findall(r'(?:src|href)="([^"#]+)"', page):
        page += "" if path.startswith("data:") else str(valley.ask(0, "/" + path.lstrip("/"))[1])
    valley.need(
        set(re.findall(r"https?://([\w.]+)", page)) <= {"www.w3.org"},
        "only-reads",
        "the page names another host",
    )
    stop(0)
    (valley.dir / "node-0/bare.toml").write_text('roster = "../roster.toml"\n')
    node = valley.spawn(
        "bare",
        "node",
        "--config",
        "node-0/bare.toml",
        before=["unshare", "-rn", "sh", "-c", 'ip link set lo up; exec "$0" "$@"'],
    )
    time.sleep(1.5)
    sockets = subprocess.run(
        ["nsenter", "-t", str(node.pid), "-n", "ss", "-Hltun"], capture_output=True, text=True
    ).stdout
    listens = {(line.split()[0], line.split()[4]) for line in sockets.splitlines()}
    valley.need(listens == {("tcp", "127.0.0.1:7700"), ("udp", f"127.0.0.1:{PORT}")}, "defaults", listens)
    node.terminate()
    node.wait()


def another_roster() -> None:
    roster = (valley.dir / "roster.toml").read_text()
    (valley.dir / "other.toml").write_text(roster.replace('name = "valley"', 'name = "other"'))
    config = re.sub(r"(?m)^(roster|data) .*", "", (valley.dir / "node-0/node.toml").read_text())
    (valley.dir / "node-0/other.toml").write_text('roster = "../other.toml"\ndata = "other"\n' + config)
    node = valley.spawn("other", "node", "--config", "node-0/other.toml")
    time.sleep(5)
    for own in 0, 1:
        summary = valley.ask(own, "/v1/status")[1]["summary"]
        valley.need("roster" in summary, "names-roster", f"node {own}: {summary}")
    for args in ["status"], ["tail", "--once", "--roster", "other.toml"], ["audit", "--node", "0"]:
        said = valley.run(*args)
        valley.need(said.returncode == 1 and "roster" in said.stdout + said.stderr, "names-roster", said)
    node.kill()


def audits() -> None:
    stop(1, 2, 3)
    valley.need(
        valley.run("audit", "node-1/data", "node-2/data").returncode == 0, "true-tools", "sound folders fail"
    )
    for _ in range(12):
        shutil.copytree(valley.dir / "node-1/data", copy := valley.dir / "copy")
        content = bytearray((file := dice.choice(list(copy.glob("*.entries")))).read_bytes())
        at = dice.randrange(len(content.rstrip(b"\0")) // 2)
        content[at:] = dice.choice(
            [b"", bytes([content[at] ^ 1]) + content[at + 1 :], content[at + 92 :] + content[at : at + 92]]
        )
        file.write_bytes(content)
        code = valley.run("audit", "node-2/data", "copy").returncode
        valley.need(
            code == 1 and file.read_bytes() == content, "true-tools", f"exit code {code} for a change at {at}"
        )
        shutil.rmtree(copy)
    for node in 0, 1, 3:  # The same keys begin another log.
        shutil.rmtree(valley.dir / f"node-{node}/data")
        (valley.dir / f"node-{node}/node.key.stamp").unlink()
        valley.env |= dict.fromkeys(["CACHE_DIRECTORY", "RUNTIME_DIRECTORY"], str(valley.dir / "elsewhere"))
        valley.run("init", "--config", f"node-{node}/node.toml", check=True)
    valley.start(0, 1, 3)
    valley.save([reading(0, 1, 0, (1, 0, 9))], [0, 1, 3])
    stop(0, 1, 3)
    for folders, code in (
        (["node-1/data"], 0),
        (["node-1/data", "node-2/data"], 1),
        (["node-2/data", "node-1/data"], 1),
    ):
        valley.need(valley.run("audit", *folders).returncode == code, "true-tools", f"the audit of {folders}")


with Valley(2) as valley:
    valley.up()
    (valley.dir / "rules.toml").write_text(RULES)
    follow = ["follow", "--rules", "rules.toml"]
    follower = valley.spawn("follower", *follow, "--state", "state", "--alerts", "alerts")
    valley.save([reading(0, 1, now_ms(), (1, 0, 0))])
    seconds_until("r0", 0)
    pace_and_freshness()
    whole = valley.spawn("whole", *follow, "--whole-log", "--state=whole-state", "--alerts=whole-alerts")
    seconds_until("r0", 0, "whole-state")
    flapping()
    follower.kill()
    whole.kill()
    page_and_defaults()
    another_roster()
    audits()
