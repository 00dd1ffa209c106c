"""How gauges are reporting, as a node tells it."""

from dataclasses import dataclass, field, fields
from typing import Any, Literal


@dataclass(frozen=True)
class Gauge:
    """One gauge, judged by the kinds and periods that the roster states.

    `time_ms` is the date of its newest plausible level by its own clock, or else of its first kind.
    `values` has that level and its other recent values, by kind. `overdue` has the kinds that it owes.
    """

    sensor: int
    name: str
    state: Literal["silent", "late", "unheard", "revoked", "on_time"]
    period_s: int
    time_ms: int | None
    age_s: int | None
    values: dict[str, float]
    overdue: list[str] = field(default_factory=list)

    @classmethod
    def from_json(cls, gauge: Any) -> "Gauge":
        return cls(**{it.name: gauge[it.name] for it in fields(cls) if it.name in gauge})
