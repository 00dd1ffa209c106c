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


def test_entries_that_need_no_helper_earn_the_budget_back() -> None:
    hedge, liars, sluggish = hedges.Hedge(0.02), 1, 0.7
    for _ in range(5):
        hedge.charge(liars, 1, sluggish, [0.6])
        hedge.judge(sluggish, [0.6], was_hedged=True, is_first=True)
    spent_until = hedge.affordable_at(liars, 0)
    hedge.charge(liars, 0, sluggish, [])
    hedge.judge(sluggish, [], was_hedged=False, is_first=True)
    assert hedge.affordable_at(liars, 0) < spent_until
