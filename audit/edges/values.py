"""P66, P68 and P79. Random values and times go through `gauge` as CSV and SenML, among wrong lines, and
must be logged exactly. Those and the most extreme entries must then come out of each export exactly."""

import csv
import json
import re
from collections.abc import Iterable
from datetime import UTC, datetime, timedelta, timezone
from decimal import Decimal

from packs import rows_of
from valley import Measurement, Valley, dice, gap, parse, reading

KINDS = {
    1: ("level", "m"),
    2: ("rain", "mm"),
    3: ("flow", "m3/s"),
    4: ("battery", "V"),
    5: ("temperature", "Cel"),
    6: ("velocity", "m/s"),
}
# Only a value of another kind than rain is wrong in these.
WRONG_VALUE = [
    "level=1.2.3",
    "level=7,flow=x",
    "level=--1",
    "level=1 2",
    "level=0x10",
    "level=inf",
    "level=1e999",
    "level=1e-999",
    "level=1_0",
    "level=\u0661",
    '[{"n":"level","u":"cm","v":1}]',
    '[{"n":"level","v":"1"}]',
    '[{"bu":"cm","n":"level","v":1}]',
]
WRONG_WHOLE = [
    "lvl=1",
    "level=1,2",
    "time=x,level=1",
    "time=2027-01-15T08:00:00,level=1",
    "time=2027-02-30T08:00:00Z,level=1",
    "time=-5,level=1",
    ",".join(f"kind{k}=1" for k in range(20, 37)),
    '[{"n":"level","v":1}',
    '[{"n":"level","v":1,"new_":1}]',
    '[{"n":"level","v":1e999}]',
]
WRONG = WRONG_VALUE + WRONG_WHOLE
# The end of the year 9999.
LAST_MS = 253402300799999
EPOCH = datetime(1970, 1, 1, tzinfo=UTC)


def name(kind: int) -> str:
    return KINDS[kind][0] if kind in KINDS else f"kind{kind}"


def exact(measurements: Iterable[Measurement]) -> list[tuple[str, Decimal]]:
    return [(name(kind), Decimal(value).scaleb(exponent)) for kind, exponent, value in measurements]


def milliseconds(text: str) -> int:
    return (datetime.fromisoformat(text) - EPOCH) // timedelta(milliseconds=1)


def measure(kind: int) -> Measurement:
    """A named kind gets a value from 0 to 10, which is within its default range."""
    places = dice.randrange(1, 10)
    if kind in KINDS:
        return kind, -dice.randrange(places - 1, 12), dice.randrange(10**places)
    return kind, -dice.randrange(12), dice.randrange(10**places) * dice.choice([1, -1])


def row(at: int) -> tuple[str, list[tuple[str, Decimal]]]:
    """A line, and the cells that it stands for."""
    cells = exact(measure(kind) for kind in dice.sample([*KINDS, 0, 7, 255], dice.randrange(1, 6)))
    seconds, zone = Decimal(at).scaleb(-3), timezone(timedelta(minutes=dice.randrange(-700, 700)))
    if dice.random() < 0.5:
        when = dice.choice([str(seconds), (EPOCH + timedelta(milliseconds=at)).astimezone(zone).isoformat()])
        return f"time={when}," + ",".join(
            f"{kind}={value:{dice.choice('ffeE')}}" for kind, value in cells
        ), cells
    offset = Decimal(dice.choice([0, dice.randrange(-99999, 99999)])).scaleb(-3)
    records = [f'"n":"{kind}","t":{offset},"v":{value}' for kind, value in cells]
    return f'[{{"bn":"weir/","bt":{seconds - offset},' + "},{".join(records) + "}]", cells


def shape_of(lines: list[str], rainy: set[str]) -> str:
    """An `r` for each reading, and a `-` for each gap. A line that is set aside whole may have held rain,
    so the first such line after some rain leaves a gap."""
    shape, has_rain = "", False
    for line in lines:
        if line not in WRONG or line == "level=7,flow=x":
            shape, has_rain = shape + "r", has_rain or line in rainy
        elif has_rain and line in WRONG_WHOLE:
            shape, has_rain = shape + "-", False
    return shape


def export(format: str) -> list[str]:
    return valley.run("tail", "--from", 0, "--once", "--format", format, check=True).stdout.splitlines()


with Valley(2) as valley:
    rows = [(at, *row(at)) for at in range(1_700_000_000_000, 1_700_001_500_000, 1001)]
    lines, sound = [line for _, line, _ in rows], {at for at, _, _ in rows}
    for line in WRONG:
        lines.insert(dice.randrange(1, len(lines)), line)
    valley.up()
    # With no range, a value such as -99 would be taken for a code for a failure.
    ranges = [f"--declare=kind{kind}.range=[-1e10,1e10]" for kind in (0, 7, 255)]
    gauge = valley.run(
        "gauge", "--key=sensors/0.key", "--spool=spool", "--pack", *ranges, input="\n".join(lines) + "\n"
    )
    named = {lines[int(number) - 1] for number in re.findall(r"(?m)^\D*line (\d+)", gauge.stderr)}
    valley.need(
        gauge.returncode == 1 and named == set(WRONG),
        "names-wrong",
        f"exit code {gauge.returncode}: {named ^ set(WRONG)}",
    )
    logged = {at: exact(measurements) for _, _, at, measurements in map(parse, valley.log())}
    for at, line, cells in rows:
        valley.need(logged.get(at) == cells, "reads-exactly", f"{line} gave {logged.get(at)}")
    strays = [exact(measurements) for _, _, at, measurements in map(parse, valley.log()) if at not in sound]
    # A bad value is set aside alone.
    valley.need(
        list(filter(None, strays)) == [[("level", Decimal(7))]],
        "reads-exactly",
        f"the wrong lines gave {strays}",
    )
    shape = "".join("r" if parse(entry)[3] else "-" for entry in valley.log())
    expected = shape_of(lines, {line for _, line, cells in rows if "rain" in dict(cells)})
    valley.need(shape == expected, "reads-exactly", f"readings and gaps came as {shape}, not {expected}")

    odd = [
        (kind, exponent, value)
        for kind in (1, 200)
        for exponent in (-128, -23, -1, 0, 9, 23, 127)
        for value in (-(2**31), -1, 0, 123456789, 2**31 - 1)
    ]
    times = [
        0,
        1,
        2**28 * 1000 - 1,
        2**28 * 1000,
        253402207200000,
        LAST_MS,
        LAST_MS + 1,
        2**53 + 1,
        2**63,
        2**64 - 1,
    ]
    valley.save([reading(1, 1 + i, times[i % len(times)], m) for i, m in enumerate(odd)] + [gap(1, 3, 2**20)])
    log = [
        (str(index) if row == entry else f"{index}.{nth:02}", row)
        for index, entry in valley.by_index().items()
        for nth, row in enumerate(rows_of(entry), 1)
    ]
    objects, packs = (
        [json.loads(line, parse_float=Decimal) for line in export(format)] for format in ("json", "senml")
    )
    table = list(csv.DictReader(export("csv")))
    for place, (index, entry) in enumerate(log):
        _, _, at, measurements = parse(entry)
        if not measurements:
            continue
        own, pack = [r for r in table if r["index"] == index], packs[place]
        for format, cells in [
            ("csv", [(r["kind"], Decimal(r["value"])) for r in own]),
            ("json", [(m["kind"], m["value"]) for m in objects[place]["measurements"]]),
            ("senml", [(r["n"], r["v"]) for r in pack[2:] if "v" in r]),
        ]:
            valley.need(
                cells == exact(measurements), "exports-exactly", f"{format}: {cells} for {measurements}"
            )
        for format, when in ("csv", own[0]["time"]), ("json", objects[place]["time"]):
            is_true = (
                milliseconds(when) == at
                if "T" in str(when)
                else at > LAST_MS and when in (None, "", at, str(at))
            )
            valley.need(is_true, "exports-exactly", f"{format}: {when} for the time {at}")
        # SenML takes a time under 2^28 s to count from now. Such a pack has none, and other names.
        is_dated = 2**28 * 1000 <= at <= LAST_MS
        valley.need(
            pack[0].get("bt") == (Decimal(at).scaleb(-3) if is_dated else None)
            and pack[0]["bn"].endswith("misdated:") != is_dated
            and [r["vs"] for r in pack if "vs" in r] == ([] if is_dated else [own[0]["time"]]),
            "exports-exactly",
            f"senml: {pack} for the time {at}",
        )
