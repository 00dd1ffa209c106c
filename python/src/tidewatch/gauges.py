"""How gauges are reporting, as a node tells it."""

from dataclasses import dataclass, fields
from typing import Any, Literal


@dataclass(frozen=True)
class Gauge:
    """One gauge, judged by its own period.

    `time_ms` is the date of its newest plausible level by its own clock, or of its newest reading if it
    gives no level. `values` has that level and the newest reading's other values, by kind.
    """

    sensor: int
    name: str
    state: Literal["silent", "late", "unheard", "revoked", "on_time"]
    period_s: int
    time_ms: int | None
    age_s: int | None
    values: dict[str, float]

    @classmethod
    def from_json(cls, gauge: Any) -> "Gauge":
        return cls(*(gauge[field.name] for field in fields(cls)))
