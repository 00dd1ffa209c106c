"""An officer's night at the page of a real valley, at a desk and on a phone."""

import csv
import io
import json
import re
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack
from datetime import UTC, datetime
from pathlib import Path

import pytest
from conftest import eventually, running
from playwright.sync_api import Locator, Page, expect

RULES = """sender = "a@b"
[[rule]]
name = "ford"
gauges = { gauge-0 = 0, gauge-1 = 1 }
kind = "level"
above = 3
silent_after = "1h"
headline = "The ford is under water"
"""
NOTE = '=1+1 <img src=x onerror=fail()>;@SUM(A1)\n-2, "über" \u202e' + "w" * 80
PHONE = {
    "viewport": {"width": 360, "height": 700},
    "has_touch": True,
    "is_mobile": True,
    "timezone_id": "Asia/Kolkata",
}
DAY_S = 86_400


class Valley:
    def __init__(self, folder: Path, port: int) -> None:
        self.folder, self.url = folder, f"http://127.0.0.1:{port}/"

    def run(self, words: str, *more: str | Path) -> str:
        command = ["env", "TIDEWATCH_ROSTER=roster.toml", "tidewatch", *words.split(), *more]
        return subprocess.run(command, cwd=self.folder, check=True, stdout=subprocess.PIPE, text=True).stdout

    def report(self, gauge: int, level: float, *more: str) -> None:
        self.run(f"submit --key sensors/{gauge}.key level={level}", *more)


def free_ports(count: int) -> int:
    """The first of so many in a row, below those that the kernel hands out."""
    for first in range(21_000, 30_000, count):
        with ExitStack() as held:
            try:
                for port in range(first, first + count):
                    held.enter_context(socket.socket()).bind(("127.0.0.1", port))
                return first
            except OSError:
                continue
    raise AssertionError("no ports are free")


@pytest.fixture
def valley(tmp_path: Path) -> Iterator[Valley]:
    port = free_ports(4)
    subprocess.run(
        ["tidewatch", "init", tmp_path / "valley", f"--port={port}"], check=True, stdout=subprocess.DEVNULL
    )
    valley = Valley(tmp_path / "valley", port)
    with ExitStack() as nodes:
        for config in valley.folder.glob("node-*/node.toml"):
            nodes.enter_context(running("tidewatch", "node", "--config", config, stderr=subprocess.DEVNULL))
        valley.report(0, 1.0)
        yield valley


def staff(valley: Valley) -> None:
    parts = [valley.run(f"keygen officer --key {name}.key --name {name}") for name in ["ann", "bob"]]
    (valley.folder / "officers.toml").write_text("\n".join(parts))
    (valley.folder / "ford.toml").write_text(RULES)
    for words in ["add officers.toml", "sign --key holder-0.key --yes", "apply"]:
        valley.run(f"roster {words}")
    index = valley.run("officer propose ford.toml --reason first --key ann.key").split()[0]
    valley.run(f"officer approve {index} --yes --key bob.key")


def saved(page: Page, button: Locator) -> Path:
    with page.expect_download() as download:
        button.click()
    return download.value.path()


def table(path: Path, delimiter: str = ",") -> list[list[str]]:
    return list(
        csv.reader(io.StringIO(path.read_bytes().decode("utf-8-sig"), newline=""), delimiter=delimiter)
    )


@pytest.mark.parametrize("page", [{}, PHONE], ids=["desk", "phone"], indirect=True)
def test_the_page_shows_who_has_answered_what_and_a_note_stays_text(valley: Valley, page: Page) -> None:
    staff(valley)
    page.add_init_script(
        "window.beeps = 0; OscillatorNode.prototype.start = OscillatorNode.prototype.stop = () => beeps++"
    )
    page.goto(valley.url)
    card = page.locator("#rules > li")
    expect(card).to_contain_text("Too little recent news from gauge-1")
    page.click("#sound")
    page.evaluate("beeps = 0")
    for gauge, level in [(0, 3.5), (0, 1.0), (1, 4.25)]:
        valley.report(gauge, level)
    expect(card).to_contain_text("not acknowledged")
    # The all-clear waits for log time to move on.
    eventually(lambda: "alert ended" in page.request.get(f"{valley.url}page/shift.csv").text())
    page.wait_for_function("() => beeps > 0")
    valley.run("officer ack ford --key bob.key --note", NOTE)
    valley.run("officer gate Sluice closed --alert ford --key bob.key")
    valley.run("officer suspend gauge-2 --for 2h --key ann.key --reason", NOTE)
    expect(card).to_contain_text('bob moved the gate "Sluice" to "closed"')
    expect(card).not_to_contain_text("not acknowledged")
    expect(page.locator("#rows li", has_text="gauge-2")).to_contain_text("suspended until")

    page.click("#to-shift")
    alerts = page.locator("#past-alerts > li")
    expect(alerts).to_contain_text(["no all-clear yet", "not acknowledged"])
    expect(page.locator("#suspensions")).to_contain_text("by ann")
    for place in ["#rules", "#past-alerts", "#suspensions", "#statements"]:
        assert page.locator(f"{place} q").first.text_content() == NOTE
    expect(page.locator("main img")).to_have_count(0)
    assert page.evaluate("document.documentElement.scrollWidth") == (page.viewport_size or {})["width"]

    shift = saved(page, page.locator("#shift-csv"))
    events = [row[3] for row in table(shift) if row[4] == "ford"]
    assert sorted(events[:3]) == ["alert began", "alert began", "alert ended"] and events[3] == "acknowledged"
    assert NOTE in [row[6].replace("'", "") for row in table(shift)]
    for delimiter in ",;\t":
        assert not [
            cell
            for row in table(shift, delimiter)
            for cell in row
            if cell.lstrip(' "').startswith(tuple("=+-@"))
        ]
    assert "4.25" in valley.run(
        "verify --offline", saved(page, alerts.first.get_by_role("button", name="Receipt"))
    )

    alerts.last.get_by_role("button", name="gauge-0").click()
    expect(page.locator("#crest")).to_contain_text("Highest 3.5 m")
    page.go_back()
    expect(alerts.first).to_be_visible()


@pytest.mark.parametrize("page", [PHONE], ids=["phone"], indirect=True)
def test_a_chosen_span_is_read_by_touch_and_keyboard_and_saved(valley: Valley, page: Page) -> None:
    # 18:00 to 06:00 in Kolkata. The log began later, as it does for any backlog.
    dusk = (time.time() // DAY_S - 3) * DAY_S + 12.5 * 3600
    for hours, level in [(-1, 9.0), (1, 1.5), (6, 2.75), (11, 2.0), (13, 8.0)]:
        valley.report(3, level, "--import", f"{datetime.fromtimestamp(dusk + 3600 * hours, UTC):%FT%TZ}")
    page.goto(valley.url)
    page.fill("#find", "Gauge 3")
    page.locator("#rows button").tap()
    page.get_by_role("button", name="Month").tap()
    expect(page.locator("#crest")).to_contain_text("Highest 9 m")

    def show(since: float, until: float) -> None:
        for name, seconds in [("From", since), ("To", until)]:
            page.get_by_label(name, exact=True).fill(
                f"{datetime.fromtimestamp(seconds + 5.5 * 3600, UTC):%FT%R}"
            )
        page.get_by_role("button", name="Show", exact=True).tap()

    page.tap("#other")
    show(dusk, dusk - 60)
    expect(page.locator("#span-fault")).to_have_text("The end must be after the start")
    show(dusk, dusk + 12 * 3600)
    page.reload()
    expect(page.locator("#crest")).to_contain_text("Highest 2.75 m")
    value = page.locator("#value")
    page.tap("#chart", position={"x": 80, "y": 100})
    expect(value).to_contain_text("1.5 m")
    expect(value).to_contain_text("19:00:00")
    page.press("#moment", "ArrowRight")
    expect(value).to_contain_text("2.75 m")
    assert page.evaluate("document.documentElement.scrollWidth") == 360

    assert "2.75" in valley.run("verify --offline", saved(page, page.locator("#receipt")))
    header, *rows = table(saved(page, page.locator("#table")))
    found = [(datetime.fromisoformat(when).timestamp() - dusk, float(level)) for when, level in rows if level]
    assert (header, found) == (["time", "gauge-3"], [(3600, 1.5), (6 * 3600, 2.75), (11 * 3600, 2.0)])

    page.route(
        "**/v1/series*", lambda route: route.fulfill(status=503, body=json.dumps({"error": "it is busy"}))
    )
    page.tap("#table")
    expect(page.locator("#saving")).to_contain_text("was saved: it is busy")
    page.get_by_role("button", name="Last night").tap()
    until_s = int(eventually(lambda: page.url.partition("span=43200&until_ms=")[2])) / 1000
    assert (until_s - dusk) % DAY_S == 12 * 3600 and 0 <= time.time() - until_s < DAY_S + 60


def test_a_chart_keeps_its_kind_and_its_table_has_the_spans_last_reading(valley: Valley, page: Page) -> None:
    dawn = (int(time.time()) // 3600 - 3) * 3600
    for ago_s, level, rain in [(1800, 1.5, 3), (0, 2.5, 4)]:
        date = f"{datetime.fromtimestamp(dawn - ago_s, UTC):%FT%TZ}"
        valley.report(3, level, f"rain={rain}", "--import", date)
    for rain in [0, 3]:
        valley.report(3, 1.0, f"rain={rain}")
    page.goto(f"{valley.url}?gauge=3&span=3600&until_ms={1000 * dawn}")
    expect(page.locator("#crest")).to_contain_text("Highest 2.5 m")

    def values() -> list[float]:
        return [float(value) for _, value in table(saved(page, page.locator("#table")))[1:] if value]

    assert values() == [1.5, 2.5]
    page.select_option("#kind", label="rain")
    assert values() == [3, 4]
    expect(page.locator("#crest")).to_contain_text("7 mm in all")
    page.get_by_role("button", name="Hour").click()
    expect(page.locator("#crest")).to_have_text(re.compile("^Highest 3 mm"))


def test_a_total_of_rain_that_may_lack_rows_is_given_as_a_least_one(valley: Valley, page: Page) -> None:
    date = f"{datetime.fromtimestamp(int(time.time()) - 600, UTC):%FT%TZ}"
    for rain in [2, 3]:
        valley.report(3, 1.0, f"rain={rain}", "--import", date)
    page.goto(f"{valley.url}?gauge=3&span=3600")
    page.select_option("#kind", label="rain")
    expect(page.locator("#crest")).to_contain_text("At least 3 mm")
    assert table(saved(page, page.locator("#table")))[0] == ["time", "gauge-3", "gauge-3_at_least"]


def test_a_live_chart_follows_a_loggers_correction_and_its_table_begins_in_its_span(
    valley: Valley, page: Page
) -> None:
    date = f"{datetime.fromtimestamp(int(time.time()) - 600, UTC):%FT%TZ}"
    valley.report(3, 2.9, "--import", date)
    valley.report(3, 1.0)
    page.goto(f"{valley.url}?gauge=3&span=3600")
    expect(page.locator("#crest")).to_contain_text("Highest 2.9 m")
    valley.report(3, 1.31, "--import", date)
    expect(page.locator("#crest")).to_contain_text("Highest 1.31 m")
    asked_at = time.time()
    _, *rows = table(saved(page, page.locator("#table")))
    assert max(float(value) for _, value in rows if value) == 1.31
    assert datetime.fromisoformat(rows[0][0]).timestamp() > asked_at - 3600 - 5
