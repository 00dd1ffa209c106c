"""The page of a real node in a roster of 1,000 nodes and 4,000 gauges.

The other 999 are not started, so where a test needs them it rewrites the node's answers on their way.
"""

import math
import shutil
import socket
import statistics
import subprocess
import time

import pytest
from conftest import eventually, running
from playwright.sync_api import Page, expect

NODES, GAUGES = 1000, 4000
SILENT_GAUGE, FLOODED_GAUGE = 1234, 3456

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

RED_PIXELS_ALONG_THE_RIVER = """canvas => {
  const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
  const red = [];
  for (let at = 0; at < data.length; at += 4) {
    if (data[at] > 240 && data[at + 1] < 120) red.push((at / 4) % canvas.width);
  }
  return red;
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


def serve_levels(route):
    now = time.time()
    sensors = [[int(now * 1000), round(2 + math.sin(id / 300 - now / 3), 3)] for id in range(GAUGES)]
    sensors[SILENT_GAUGE][0] -= 3_600_000
    sensors[FLOODED_GAUGE][1] = 2e30
    route.fulfill(json={"sensors": sensors, "intervals": [2] * GAUGES})


@pytest.fixture
def flood(page, node):
    page.add_init_script(METER)
    rewrite_status(page, in_flood)
    page.route("**/page/levels.json", serve_levels)
    open_page(page, node)
    expect(page.locator("#gauges b")).to_have_text("3,999")
    return page


def test_a_node_alone_says_that_it_has_no_quorum(page, node):
    open_page(page, node)
    expect(page.locator("#banner")).to_contain_text("Waiting for a quorum")
    expect(page.locator("#margin b")).to_have_text("−666")
    expect(page.locator("#concerns")).to_contain_text("999 nodes silent")
    expect(page.locator("#gauges .note")).to_contain_text("4,000 with no reading")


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
    expect(flood.locator("#margin b")).to_have_text("?")
    for route in held:
        route.abort()


def test_a_name_is_shown_and_never_run(page, node):
    name = "<img src=//elsewhere.example>"
    page.route("**/valley.json", lambda route: route.fulfill(body=route.fetch().text().replace("gauge-7", name)))
    open_page(page, node)
    expect(page.locator("#margin b")).to_have_text("−666")
    page.fill("#find", name)
    expect(page.locator("#gauge-name")).to_contain_text(name)


def test_one_gauge_in_4000_can_be_seen_and_chosen(flood):
    expect(flood.locator("#concerns")).to_contain_text(f"1 gauge silentgauge-{SILENT_GAUGE}")
    expect(flood.locator("#node-counts .silent b")).to_have_text("249")
    expect(flood.locator("#highest")).to_contain_text(f"gauge-{FLOODED_GAUGE}")
    river = flood.locator("#river")
    red = eventually(lambda: river.evaluate(RED_PIXELS_ALONG_THE_RIVER))
    assert max(red) - min(red) < 6
    river.click(position={"x": statistics.mean(red), "y": river.bounding_box()["height"] - 26})
    expect(flood.locator("#gauge-name")).to_contain_text(f"gauge-{SILENT_GAUGE} ")
    river.press("ArrowRight")
    expect(flood.locator("#gauge-name")).to_contain_text(f"gauge-{SILENT_GAUGE + 1} ")


def test_the_figures_agree_with_the_picture(flood):
    sensors = [[int(time.time() * 1000), 0.8]] * GAUGES
    sensors[FLOODED_GAUGE] = [int(time.time() * 1000) - 600_000, 4.2]
    levels = {"sensors": sensors, "intervals": [2] * GAUGES}
    flood.route("**/page/levels.json", lambda route: route.fulfill(json=levels))
    expect(flood.locator("#highest")).to_have_text(f"Highest: 4.20 m at gauge-{FLOODED_GAUGE}, 10 min ago")
    expect(flood.locator("#margin .note")).to_contain_text("746 of 1,000 vote")
    expect(flood.locator("#node-counts .signing b")).to_have_text("746")
    expect(flood.locator("#node-counts .heard b")).to_have_text("0")


def test_a_gauge_is_judged_by_its_own_interval(flood: Page) -> None:
    minutes_and_intervals = [(14, 900), (14, None), (20, 900), (32, 900), (5, 2)]
    sensors = [[int(time.time() * 1000) - 60_000 * minutes, 1] for minutes, _ in minutes_and_intervals]
    levels = {"sensors": sensors, "intervals": [interval for _, interval in minutes_and_intervals]}
    flood.route("**/page/levels.json", lambda route: route.fulfill(json=levels))
    expect(flood.locator("#gauges b")).to_have_text("2")
    expect(flood.locator("#gauges .note")).to_contain_text("1 late · 2 silent")


def test_a_frame_costs_less_than_a_shape_for_each_gauge(flood):
    """The work is judged. The times are only printed, since the machine may be small and busy."""
    flood.evaluate("frames_seen.clear()")
    eventually(lambda: flood.wait_for_timeout(500) or flood.evaluate("frames_seen.size") >= 600)
    frames = flood.evaluate("[...frames_seen.values()]")
    apart = [later["at"] - frame["at"] for frame, later in zip(frames, frames[1:])]
    painting = [frame["ms"] for frame in frames if frame["shapes"]]
    for name, times in [("from frame to frame", apart), ("painting", painting)]:
        cuts = statistics.quantiles(times, n=100, method="inclusive")
        print(f"{name}: p50 {cuts[49]:.1f} ms, p99 {cuts[98]:.1f} ms, worst {max(times):.1f} ms of {len(times)}")
    assert NODES < max(frame["shapes"] for frame in frames) < GAUGES
    assert flood.locator("*").count() < 300
