import json
from pathlib import Path

import pytest

from tidewatch import Roster

VECTORS = Path(__file__).parents[2] / "docs/vectors"


@pytest.fixture(scope="session")
def vectors():
    return json.loads((VECTORS / "vectors.json").read_text())


@pytest.fixture(scope="session")
def marks():
    return json.loads((VECTORS / "marks.json").read_text())


@pytest.fixture(scope="session")
def published():
    return lambda name: (VECTORS / name).read_text()


@pytest.fixture(scope="session")
def roster_toml():
    return (VECTORS / "roster.toml").read_text()


@pytest.fixture
def roster(roster_toml):
    return Roster(roster_toml)
