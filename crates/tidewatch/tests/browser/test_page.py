"""The page of a real node in a roster of 1,000 nodes and 4,000 gauges.

The other 999 are not started, so where a test needs them it rewrites the node's answers on their way.
"""

import math
import re
import shutil
import socket
import statistics
import subprocess
import time
from typing import Any

import pytest
from conftest import eventually, running
from playwright.sync_api import Page, Route, expect

NODES, GAUGES = 1000, 4000
SILENT_GAUGE, FLOODED_GAUGE = 1234, 3456
MARKUP = "<img src=x onerror=fail()>"

# Notes for each frame how long its scripts ran, and how many shapes they drew.
METER = """
window.frames_seen = new Map();
let shapes = 0;
for (const name of ["fill", "stroke", "fillRect", "fillText"]) {
  const draw = CanvasRenderingContext2D.prototype[name];
  CanvasRenderingContext2D.prototype[name] = function (...all) { shapes++; draw.apply(this, all); };
}
const request = requestAnimationFrame;
window.requestAnimationFrame = (paint) => request((at) => {
  const [began, before, frame] = [performance.now(), shapes, frames_seen.get(at) ?? { ms: 0, shapes: 0 }];
  paint(at);
  frames_seen.set(at, { at, ms: frame.ms + performance.now() - began, shapes: frame.shapes + shapes - before });
});
(function everyFrame() { requestAnimationFrame(everyFrame); })();
"""

AMBER_PIXELS = """canvas => {
  const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
  const found = [];
  for (let at = 0; at < data.length; at += 4) {
    if (data[at] > 240 && data[at + 1] > 170 && data[at + 2] < 100) {
      found.push([(at / 4) % canvas.width, Math.floor(at / 4 / canvas.width)]);
    }
  }
  return found;
}"""


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    folder = tmp_path_factory.mktemp("valley")
    # The roster's ports are only sent to. The node itself listens on a free one.
    with socket.socket() as free:
        free.bind(("127.0.0.1", 0))
        address = "127.0.0.1:%d" % free.getsockname()[1]
    init = ["tidewatch", "init", folder, f"--nodes={NODES}", f"--sensors={GAUGES}", "--port=1000"]
    subprocess.run(init, check=True, stdout=subprocess.DEVNULL)
    for file in (folder / "roster.toml", folder / "node-0/node.toml"):
        file.write_text(file.read_text().replace("127.0.0.1:1000", address))
    with running("tidewatch", "node", "--config", folder / "node-0/node.toml", stderr=subprocess.DEVNULL):
        yield f"http://{address}/"
    shutil.rmtree(folder)


def open_page(page, node):
    def answers():
        try:
            return page.request.get(node).ok
        except Exception:
            return False

    eventually(answers)
    page.goto(node)


def rewrite_status(page, change):
    def answer(route):
        status = route.fetch().json()
        change(status, status["protocol"])
        route.fulfill(json=status)

    page.route("**/v1/status", answer)


def in_flood(status, protocol):
    """A quarter of the nodes are down, five lie, and 16 lanes make four rounds a second."""
    round = status["uptime_ms"] // 250 + 100
    slot = {"state": "committed", "author": 1, "entries": 31}
    rounds = range(round - 23, round + 1)
    dag = [{"round": r, "slots": [slot | {"base": r - 4, "links": [r - 3, 0xFFFF]}] * 16} for r in rounds]
    live = [id for id in range(NODES) if not 500 <= id < 750 and id % 200 != 7]
    protocol.update(round=round, sealed_round=round - 3, dag=dag, live=live, voters=live, authors=live[::47])
    protocol.update(banned=list(range(7, NODES, 200)), equivocating_sensors=[2000])
    status.update(condition="healthy", margin=len(live) - status["quorum"], log_size=500 * round, seal_age_ms=90)
    status.update(waits={"count": 120, "p50_ms": 600, "p99_ms": 900})


def calm_river() -> dict[str, Any]:
    now = time.time()
    gauges = [["on_time", 1, 2, round(1.9 + math.sin(id / 300 - now / 3), 3), 3, [], "on_time"] for id in range(GAUGES)]
    rule = {"name": "banks", "condition": "level over 3 m", "severity": "Severe", "answer": "clear", "high": []}
    rule |= {"doubted": [], "standing": {"responses": []}}
    return {"gauges": gauges, "rules": [rule], "suspended": [], "status": "Actual", "fault": None, "is_reading_back": False}


def serve_flood(route: Route) -> None:
    river = calm_river()
    river["gauges"][SILENT_GAUGE][:2] = "silent", 3600
    river["gauges"][FLOODED_GAUGE][3] = 5000
    river["rules"][0].update(answer="alert", high=[FLOODED_GAUGE], headline=MARKUP, instruction=MARKUP)
    route.fulfill(json=river)


def serve_places(route: Route) -> None:
    valley = route.fetch().json()
    for id, sensor in enumerate(valley["sensors"]):
        sensor[2:] = 55 + math.sin(id / 300) / 20 + id % 7 / 200, id / 3000 - 2
    valley["sensors"][FLOODED_GAUGE][0] = MARKUP
    route.fulfill(json=valley)


@pytest.fixture
def flood(page, node):
    page.add_init_script(METER)
    rewrite_status(page, in_flood)
    page.route("**/page/river.json", serve_flood)
    page.route("**/page/valley.json", serve_places)
    open_page(page, node)
    expect(page.locator("#verdict-title")).to_have_text("1 alert standing")
    return page


def test_a_node_alone_says_that_it_has_no_quorum(page, node):
    open_page(page, node)
    expect(page.locator("#banner")).to_contain_text("Waiting for a quorum")
    expect(page.locator("#margin b")).to_have_text("−666")
    expect(page.locator("#concerns")).to_contain_text("999 nodes silent")
    expect(page.locator("#verdict-title")).to_have_text("The river is unknown")


def test_nodes_are_called_by_their_names(page: Page, node: str) -> None:
    def serve_names(route: Route) -> None:
        valley = route.fetch().json()
        valley["nodes"][1][3] = MARKUP
        route.fulfill(json=valley)

    page.route("**/page/valley.json", serve_names)
    rewrite_status(page, lambda status, _: status.update(name="mill"))
    open_page(page, node)
    expect(page.locator("#viewpoint")).to_contain_text("(mill) sees it")
    expect(page.locator("#concerns")).to_contain_text(f"node 1 ({MARKUP})")


def test_catching_up_shows_how_far_it_has_come(page, node):
    def behind(status, protocol):
        status.update(condition="catching_up")
        protocol.update(log_size=300_000, sealed_size=1_200_000)

    rewrite_status(page, behind)
    open_page(page, node)
    expect(page.locator("#banner")).to_contain_text("Catching up")
    expect(page.locator("#catch-up")).to_be_visible()
    expect(page.locator("#catch-up")).to_have_js_property("position", 0.25)


def test_a_node_that_hangs_raises_the_banner(flood):
    expect(flood.locator("#banner")).to_be_hidden()
    held = []
    flood.route("**/v1/status", lambda route: held.append(route))
    expect(flood.locator("#banner")).to_contain_text("No answer from the node")
    expect(flood.locator("#banner button")).to_have_count(3)
    expect(flood.locator("#margin b")).to_have_text("?")
    expect(flood.locator("#verdict")).to_contain_text("This view is not current")
    for route in held:
        route.abort()


def test_names_and_wording_are_shown_and_never_run(flood: Page) -> None:
    for place in ["#verdict-text", "#rules h3", "#rules p", "#rules button", "#rows b", "#gauge-name"]:
        expect(flood.locator(place).first).to_contain_text(MARKUP)
    expect(flood.locator("main img")).to_have_count(0)


@pytest.mark.parametrize("picture", ["#map", "#profile"])
def test_one_gauge_in_4000_can_be_seen_and_chosen(flood: Page, picture: str) -> None:
    expect(flood.locator("#filters b")).to_have_text(["1", "1", "0", "4,000"])
    expect(flood.locator("#crest")).to_contain_text("The node has not given")
    flood.evaluate("new Promise((done) => requestAnimationFrame(() => requestAnimationFrame(done)))")
    canvas = flood.locator(picture)
    xs, ys = zip(*eventually(lambda: canvas.evaluate(AMBER_PIXELS)), strict=True)
    assert max(xs) - min(xs) < 12
    canvas.click(position={"x": statistics.mean(xs), "y": statistics.mean(ys)})
    expect(flood.locator("#gauge-name")).to_have_text(f"gauge-{SILENT_GAUGE}")
    expect(flood.locator("#gauge-now")).to_contain_text("silent, 60 min ago")
    flood.press("#profile", "ArrowRight")
    expect(flood.locator("#gauge-name")).to_have_text(f"gauge-{SILENT_GAUGE + 1}")


def test_the_nodes_figures_agree_and_the_flood_stays_in_sight(flood: Page) -> None:
    flood.click("#to-equipment")
    expect(flood.locator("#condition:visible")).to_have_text("1 alert standing")
    expect(flood).to_have_title(re.compile("⚠ 1 alert standing"))
    expect(flood.locator("#margin .note")).to_contain_text("746 of 1,000 vote")
    expect(flood.locator("#node-counts b")).to_have_text(["746", "0", "249", "5"])


def test_only_a_river_that_is_known_to_be_low_is_green(flood: Page) -> None:
    calm = calm_river()
    others, [rule] = calm["gauges"][1:], calm["rules"]
    for change, title, tone in [
        ({"gauges": [["silent", 9000, 2, 4.2, 3], *others]}, "High water", "bad"),
        ({"gauges": [["silent", 9000, 2, 1.2, 3], *others]}, "Not all clear", "warn"),
        ({"gauges": [["unheard", None, 2, None, 3], *others]}, "Not all clear", "warn"),
        ({"suspended": [[0, 1, 2e12, "lifted"]]}, "Not all clear", "warn"),
        ({"suspended": [[0, 1, 2e12, "lifted"]], "gauges": [["on_time", 1, 2, 4.2, 3], *others]}, "High water", "bad"),
        ({"unstated": [0]}, "Not all clear", "warn"),
        ({"rules": []}, "No warning levels", ""),
        ({"rules": [rule | {"answer": "unknown"}]}, "Not all clear", "warn"),
        ({"is_reading_back": True}, "No alerts so far", ""),
        ({"is_reading_back": True, "rules": [rule | {"answer": "unknown"}]}, "Not all clear", "warn"),
        ({"fault": "The rules cannot be run"}, "The river is unknown", "warn"),
        ({}, "All clear", "good"),
    ]:
        flood.route("**/page/river.json", lambda route, _, river=calm | change: route.fulfill(json=river))
        expect(flood.locator("#verdict-title")).to_have_text(title)
        expect(flood.locator("#verdict")).to_have_attribute("data-tone", tone)
    flood.route("**/page/river.json", lambda route: route.fulfill(status=503))
    expect(flood.locator("#verdict-title")).to_have_text("The river is unknown")


def test_silent_and_unheard_gauges_are_faults_but_an_outage_is_not_blamed_on_gauges(flood: Page) -> None:
    river = calm_river()
    for gauge in river["gauges"]:
        gauge[:2] = "silent", 300
    river["gauges"][0][6] = "silent"
    river["gauges"][1][0] = river["gauges"][1][6] = "unheard"
    flood.route("**/page/river.json", lambda route: route.fulfill(json=river))
    concerns = flood.locator("#concerns")
    expect(concerns).to_contain_text("3,999 gauges silent")
    expect(concerns).to_contain_text("1 gauge never heardgauge-1")
    rewrite_status(flood, lambda status, _: status.update(condition="stale"))
    expect(concerns).to_contain_text("1 gauge silentgauge-0")
    expect(flood.locator("#verdict-title")).to_have_text("The river is unknown")
    expect(flood.locator("#rows")).to_contain_text("last saved 5 min ago")


def test_the_counts_and_the_figures_of_a_flood_add_up(flood: Page) -> None:
    river = calm_river()
    for gauge, level in zip(river["gauges"], [3.5, 3.004, 2.9, *[0.925] * GAUGES], strict=False):
        gauge[3] = level
    river["rules"][0].update(answer="alert", high=[0, 1, 2], level_above=3)
    flood.route("**/page/river.json", lambda route: route.fulfill(json=river))
    expect(flood.locator("#verdict-text")).to_contain_text("2 gauges over")
    expect(flood.locator("#rules")).to_contain_text("2 gauges now · 1 back under, but not yet clear")
    expect(flood.locator("#rows li").nth(1)).to_contain_text("just over")
    expect(flood.locator("#rows li").nth(3)).to_contain_text(re.compile(r"0\.93 m.*2\.07 m under"))


def serve_levels(page: Page, levels: list[float]) -> None:
    river = calm_river()
    for gauge, level in zip(river["gauges"], [*levels, *[1] * GAUGES], strict=False):
        gauge[3] = level
    page.route("**/page/river.json", lambda route: route.fulfill(json=river))


def test_a_revoked_gauge_is_not_judged_by_its_warning_level(flood: Page) -> None:
    river = calm_river()
    river["gauges"][0][0], river["gauges"][0][3] = "revoked", 3.6
    flood.route("**/page/river.json", lambda route: route.fulfill(json=river))
    flood.fill("#find", "gauge-0")
    row = flood.locator("#rows li", has_text="key revoked")
    expect(row).to_contain_text("3.60 m")
    assert not re.search("under|over", row.inner_text())


def test_the_list_keeps_still_under_the_pointer_and_the_chart_follows_the_worst_until_one_is_chosen(flood: Page) -> None:
    first, name = flood.locator("#rows button").first, flood.locator("#gauge-name")
    serve_levels(flood, [5, 4])
    expect(name).to_have_text("gauge-0")
    first.hover()
    box = first.bounding_box()
    serve_levels(flood, [4, 5])
    eventually(lambda: first.dispatch_event("pointermove") or name.inner_text() == "gauge-1")
    expect(first).to_contain_text("gauge-04.00 m")
    assert first.bounding_box() == box
    first.click()
    flood.mouse.move(0, 0)
    expect(first).to_contain_text("gauge-1")
    expect(name).to_have_text("gauge-0")
    flood.go_back()
    expect(name).to_have_text("gauge-1")


def test_a_gauge_is_found_however_it_is_spelled_and_its_row_says_what_is_wrong(flood: Page) -> None:
    rows, pressed = flood.locator("#rows li"), flood.locator("#filters [aria-pressed=true]")
    flood.click("#filters [name=silent]")
    expect(pressed).to_have_attribute("name", "silent")
    expect(rows).to_contain_text([re.compile(r"silent, 60 min ago at .*\d\d:\d\d")])
    flood.fill("#find", "Gauge 2000")
    expect(pressed).to_have_attribute("name", "all")
    expect(rows).to_contain_text(["caught lying"])


def test_a_week_of_a_gauge_is_reached_by_keyboard_on_a_phone_and_has_a_link(flood: Page) -> None:
    def serve_week(route: Route) -> None:
        is_first, is_week = "from=" not in route.request.url, "span_s=604800" in route.request.url
        points = [[1, int(1000 * (time.time() - 200_000)), 4.25]] if is_week and not is_first else []
        route.fulfill(json={"points": points, "next": 9, "is_whole": not is_first})

    flood.route("**/page/hydrograph.json*", serve_week)
    flood.set_viewport_size({"width": 360, "height": 700})
    flood.focus("#filters [name=all]")
    for key in ["Tab", "ArrowDown", "Enter"]:
        flood.keyboard.press(key)
    expect(flood.locator("#chart")).to_be_in_viewport()
    expect(flood.locator("#crest")).to_have_text("No readings in this span")
    flood.get_by_role("button", name="Week").press("Enter")
    flood.reload()
    expect(flood.locator("#gauge-name")).to_have_text(f"gauge-{SILENT_GAUGE}")
    expect(flood.locator("#crest")).to_contain_text("Highest 4.25 m")
    assert flood.evaluate("document.documentElement.scrollWidth") == 360


@pytest.mark.parametrize(("view", "least_shapes"), [("river", 500), ("equipment", NODES)])
def test_a_frame_costs_less_than_a_shape_for_each_gauge(flood, view, least_shapes):
    """The work is judged. The times are only printed, since the machine may be small and busy."""
    flood.click(f"#to-{view}")
    flood.evaluate("frames_seen.clear()")
    eventually(lambda: flood.wait_for_timeout(500) or flood.evaluate("frames_seen.size") >= 600)
    frames = flood.evaluate("[...frames_seen.values()]")
    apart = [later["at"] - frame["at"] for frame, later in zip(frames, frames[1:])]
    painting = [frame["ms"] for frame in frames if frame["shapes"]]
    for name, times in [("from frame to frame", apart), ("painting", painting)]:
        cuts = statistics.quantiles(times, n=100, method="inclusive")
        print(f"{name}: p50 {cuts[49]:.1f} ms, p99 {cuts[98]:.1f} ms, worst {max(times):.1f} ms of {len(times)}")
    assert least_shapes < max(frame["shapes"] for frame in frames) < GAUGES
    assert flood.locator("*").count() < 400
