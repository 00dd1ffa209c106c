"""A browser, and the programs that it looks at."""

import os
import re
import shutil
import signal
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

import pytest
from playwright.sync_api import expect, sync_playwright

# Only a broken test waits this long.
PATIENCE_S = 90
expect.set_options(timeout=PATIENCE_S * 1000)


@pytest.fixture(scope="session")
def browser():
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=shutil.which("chromium"))


@pytest.fixture
def page(browser, request):
    """A tab that fails its test if a script throws, or if anything is asked of another host."""
    options = {"viewport": {"width": 1440, "height": 900}} | getattr(request, "param", {})
    page, faults = browser.new_page(**options), []
    page.set_default_timeout(PATIENCE_S * 1000)
    page.on("pageerror", lambda error: faults.append(error.stack))
    page.on("console", lambda line: "Content Security Policy" in line.text and faults.append(line.text))
    page.on("request", lambda asked: asked.url.removeprefix("blob:").startswith("http://127.0.0.1:") or faults.append(asked.url))
    yield page
    page.unroute_all(behavior="ignoreErrors")
    page.close()
    assert not faults


def eventually(condition):
    deadline = time.monotonic() + PATIENCE_S
    while not (result := condition()):
        assert time.monotonic() < deadline
        time.sleep(0.1)
    return result


@contextmanager
def running(*command, **options):
    """Runs a program in a group of its own, as a terminal would, and ends the group afterwards."""
    # A signal that is ignored here, as SIGHUP is under nohup, would be ignored there too.
    with subprocess.Popen(["env", "--default-signal", *command], start_new_session=True, **options) as process:
        try:
            yield process
        finally:
            try:
                os.killpg(process.pid, signal.SIGKILL)
            except ProcessLookupError:
                pass


class Demo:
    def __init__(self, process, output):
        self.process, self.output = process, output
        self.url = eventually(lambda: re.search(r"http://\S+/", self.printed()))[0]

    def printed(self):
        return self.output.read_text(errors="replace")

    def children(self):
        return Path(f"/proc/{self.process.pid}/task/{self.process.pid}/children").read_text().split()


@pytest.fixture
def demo(tmp_path):
    output = tmp_path / "output"
    command = ["tidewatch", "demo", "--nodes=7", "--gauges=20", "--port=0", "--data", tmp_path / "the data"]
    with output.open("w") as file, running(*command, stdout=file) as process:
        yield Demo(process, output)
