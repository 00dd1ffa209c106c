"""The demo, as a new user meets it. Seven nodes have a quorum of five."""

import os
import re
import signal
import subprocess
from pathlib import Path

import pytest
from conftest import PATIENCE_S, Demo, eventually, running
from playwright.sync_api import Page, expect


def press(page, control):
    with page.expect_response("**/orders") as answer:
        page.get_by_role("button", name=control).click()
    return answer.value.json()["said"]


def entries(page):
    return int(page.inner_text("#log b").replace(",", ""))


def process_state(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rsplit(") ")[-1][0]
    except OSError:
        return None


def test_the_controls_harm_the_valley_and_the_page_shows_it(demo, page):
    page.goto(demo.url)
    margin, concerns, banner = page.locator("#margin b"), page.locator("#concerns"), page.locator("#banner")
    expect(page.locator("#rows li", has_text=re.compile(r"\d m"))).to_have_count(20)
    expect(margin).to_have_text("2")
    expect(banner).to_be_hidden()
    assert "tidewatch_margin_nodes" in page.request.get(page.url + "metrics").text()
    page.fill("#find", "gauge-17")
    page.press("#find", "Enter")
    expect(page.locator("#gauge-name")).to_contain_text("gauge-17")
    expect(page.locator("#gauge-now")).to_contain_text(re.compile(r"\d\.\d+ m · "))
    expect(page.locator("#kind option")).to_have_text(["level", "battery"])
    page.click("#to-equipment")

    tampered = press(page, "Tamper with a gauge").split()[0]
    expect(concerns).to_contain_text(f"1 gauge signed two payloads{tampered}")
    killed = re.search(r"node \d", press(page, "Kill a node"))[0]
    expect(concerns).to_contain_text(f"1 node silent{killed}")
    expect(margin).to_have_text("1")

    press(page, "Cut the valley")
    expect(banner).to_contain_text("The log is stale")
    expect(banner).to_be_in_viewport()
    expect(page).to_have_title(re.compile("stale"))
    expect(margin).to_contain_text("−")
    eventually(lambda: "STALE" in demo.printed())
    stuck_at = entries(page)
    assert page.request.get(page.url + "page/river.json", headers={"Cache-Control": "max-stale"}).ok

    press(page, "Heal everything")
    expect(banner).to_be_hidden()
    expect(margin).to_have_text("2")
    eventually(lambda: entries(page) > stuck_at + 100)

    press(page, "Add a liar")
    expect(concerns).to_contain_text("1 node caught lyingnode 2")
    press(page, "Add a liar")
    assert "no more liars" in press(page, "Add a liar")
    lied_at = entries(page)
    eventually(lambda: entries(page) > lied_at + 30)

    row = page.locator("#nodes")
    row.click(position={"x": row.bounding_box()["width"] - 30, "y": 20})
    expect(page.locator("#viewpoint")).to_contain_text("as node 6 sees it")
    expect(page.locator("#controls")).to_be_visible()

    demo.process.terminate()
    expect(banner).to_contain_text("No answer from the node")


def test_a_healed_liar_that_is_still_shunned_is_not_counted_on(demo: Demo, page: Page) -> None:
    page.goto(demo.url)
    expect(page.locator("#margin b")).to_have_text("2")
    press(page, "Add a liar")
    expect(page.locator("#concerns")).to_contain_text("1 node caught lyingnode 2")
    assert "go on shunning it" in press(page, "Heal everything")
    assert "can spare no more" in press(page, "Kill a node")
    expect(page.locator("#margin b")).to_have_text("0")


def test_the_page_shows_a_flood_a_revoked_key_and_a_new_node(demo: Demo, page: Page) -> None:
    page.goto(demo.url)
    expect(page.locator("#verdict")).to_contain_text("over the warning level")
    expect(page.locator("#rules h3").first).to_contain_text("The river is")
    expect(page.locator("#crest")).to_contain_text("Highest")

    revoked = press(page, "Revoke a key").split()[0]
    expect(page.locator("#concerns")).to_contain_text(f"1 gauge with a revoked key{revoked}")
    expect(page.locator("#rows li", has_text="key revoked")).to_contain_text(revoked)
    eventually(lambda: "Roster 2 is in force" in demo.printed())
    press(page, "Bring in a new node")
    expect(page.locator("#concerns")).to_contain_text("1 node new since the first rosternode 6")
    expect(page.locator("#margin b")).to_have_text("2")


def test_the_log_carries_on_while_the_sniper_freezes_nodes(demo, page):
    def frozen():
        return [pid for pid in demo.children() if process_state(pid) == "T"]

    def victims():
        return re.findall(r"sniper froze node (\d)", demo.printed())

    page.goto(demo.url)
    expect(page.locator("#margin b")).to_have_text("2")
    assert "freezes the authors" in press(page, "Set the sniper loose")
    eventually(lambda: len(frozen()) == 2)
    eventually(lambda: len(victims()) >= 4)
    sniped_at, strikes = entries(page), len(victims())
    eventually(lambda: entries(page) > sniped_at + 30 and len(victims()) > strikes)
    assert "0" not in victims(), "it spares the node that is being watched"

    press(page, "Heal everything")
    eventually(lambda: not frozen())
    healed_at, strikes = entries(page), len(victims())
    eventually(lambda: entries(page) > healed_at + 30)
    assert len(victims()) == strikes


def test_only_the_demos_own_page_can_give_orders(demo, page):
    eventually(lambda: "readings saved" in demo.printed())
    node = page.request.get(f"{demo.url}nodes/0/page/valley.json").json()["nodes"][0][0]
    page.goto(node)
    expect(page.locator("#rows li", has_text=re.compile(r"\d m"))).to_have_count(20)
    expect(page.locator("#controls")).to_have_count(0)
    assert page.request.post(f"{node}/orders", data={"do": "cut"}).status == 404
    assert page.request.get(f"{node}/controls.js").status == 404

    orders = f"{demo.url}orders"
    assert page.request.post(orders, data={"do": "cut"}, headers={"host": "evil.example"}).status == 403
    assert page.request.post(orders, data='{"do":"cut"}', headers={"content-type": "text/plain"}).status == 415


def test_the_printed_commands_lead_to_a_receipt_and_a_verified_alert(demo, tmp_path):
    eventually(lambda: "readings saved" in demo.printed())
    commands = re.findall(r"^    (?!http| )(.+)", demo.printed().split("Watch the flood")[0], re.MULTILINE)
    # The printed pause is a person's. A busy machine may need longer before the gauge listens.
    script = "\n".join(commands).replace("sleep 3;", f"until grep -q listening '{tmp_path}/said'; do sleep 1; done;")
    with (tmp_path / "said").open("w") as said:
        with running("bash", "-ec", script, stdout=said, stderr=subprocess.STDOUT) as shell:
            status = shell.wait(PATIENCE_S)
    said = (tmp_path / "said").read_text()
    print(said)
    assert status == 0, said
    assert re.search(r"spare-0.*level=1\.25", said) and re.search(r"ALERT.*high-water.*spare-1 \(3\.2 m\)", said), said


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGHUP, signal.SIGKILL], ids=lambda ending: ending.name)
def test_it_leaves_no_process_and_no_file(demo, tmp_path, ending):
    def is_alive(pid):
        return process_state(pid) not in ("Z", None)

    def files():
        return list((tmp_path / "the data").iterdir())

    eventually(lambda: "readings saved" in demo.printed())
    children = demo.children()
    assert (len(children), len(files())) == (8, 1), "seven nodes and the janitor, in one folder"
    os.killpg(demo.process.pid, ending)
    status = demo.process.wait(PATIENCE_S)
    if ending == signal.SIGINT:
        assert (status, files(), list(filter(is_alive, children))) == (0, [], [])
    eventually(lambda: not any(map(is_alive, children)) and not files())
