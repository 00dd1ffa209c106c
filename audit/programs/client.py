"""Calls the Python package for the plan `liars`: a request a line, and an answer a line."""

import json
import sys
from itertools import islice
from typing import Any

from tidewatch import Client, Kind, Measurement, NumberTaken, Roster, Sensor

roster = Roster.load("roster.toml")
sensor = Sensor.load(roster, sys.argv[1])


def answer(client: Client, call: str, figure: int) -> dict[str, Any]:
    try:
        if call == "last":
            return {"last": client.last_number(figure)}
        if call == "follow":
            entries = islice(client.follow(start=figure), 20)
            return {"outcomes": [{"index": index, "entry": bytes(entry).hex()} for index, entry in entries]}
        level = Measurement(Kind.LEVEL, -3, figure)
        return dict(client.submit(sensor.reading(client.last_number(sensor.id) + 1, level)).to_json())
    except (TimeoutError, NumberTaken) as error:
        return {"error": repr(error)}


for line in sys.stdin:
    call, node, figure = line.split()
    print(json.dumps(answer(Client(roster, node=int(node), timeout=12), call, int(figure))), flush=True)
