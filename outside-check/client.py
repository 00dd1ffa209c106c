"""Calls the Python package for the plan `liars`: a request a line, and an answer a line."""

import json
import sys
from itertools import islice

from tidewatch import Client, Kind, Measurement, NumberTaken, Roster, Sensor

roster = Roster.load("roster.toml")
sensor = Sensor.load(roster, "valley/python.key")
for line in sys.stdin:
    call, node, figure = line.split()
    client = Client(roster, node=int(node), timeout=12)
    try:
        if call == "last":
            answer = {"last": client.last_number(int(figure))}
        elif call == "follow":
            entries = islice(client.follow(start=int(figure)), 20)
            answer = {"outcomes": [{"index": index, "entry": bytes(entry).hex()} for index, entry in entries]}
        else:
            level = Measurement.of(Kind.LEVEL, figure)
            answer = client.submit(sensor.reading(client.last_number(sensor.id) + 1, level)).to_json()
    except (TimeoutError, NumberTaken) as error:
        answer = {"error": repr(error)}
    print(json.dumps(answer), flush=True)
