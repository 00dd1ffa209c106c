"""How helpers' lags count for or against a client's node, while the log is slow."""

from collections.abc import Callable

import pytest

from tidewatch import hedges

OWN = 0


@pytest.mark.parametrize(("lags", "score"), [([1.0], -2), ([1.0, 60.0, 60.0], -2), ([60.0], 0)])
def test_a_helper_that_took_the_copy_outvotes_liars_that_call_the_log_stalled(
    monkeypatch: pytest.MonkeyPatch, lags: list[float], score: int
) -> None:
    now = 0.0
    monkeypatch.setattr(hedges.time, "monotonic", lambda: now)

    def submit(node: int, _age: float | None, hear: Callable[[float, bool], None]) -> None:
        hear(lags[node - 1], False)

    hedge = hedges.Hedge(0.16)
    race = hedges.Race(hedge, [], 33, submit)
    now, race._hedges = 1.8, 1
    for node in range(1, len(lags) + 1):
        race._ask(node, now)
    for request in race._pending:
        request.result()
    now = 3.2
    race._choose(OWN, OWN)
    assert hedge.score == score
