"""Hedged submissions, by the rules of docs/retries.md. Times are in seconds."""

import time
from collections.abc import Callable, Iterable
from concurrent.futures import FIRST_COMPLETED, Future, wait
from math import inf
from threading import Thread
from typing import Any, TypeVar

from .connections import FAILURES
from .errors import Invalid, require

T = TypeVar("T")
# Hands the entry to a node, with its age if it is a copy, and gives the answer's last line.
# It passes each lag to the callback, and whether its line names a share.
Submit = Callable[[int, float | None, Callable[[float, bool], None]], Any]

_TIMEOUT_MAX = 1.8
_PAUSE = 0.8
_SLOW_LAG = 0.9
_BUDGET_MAX, _OVERDRAFT, _EARNING_TIME = 7, 2, 24
# How long it is enough that more nodes have an entry than may lie.
_ENOUGH_FOR = 2.0
_TRUSTED, _LEFT = 3, -3
# The least time between two requests to one node for one entry.
_REPEAT = 1.0


class Waiting(Invalid):
    """The node has no receipt yet, or no room. A correct one may say so."""


class Hedge:
    """A client's timeout and budget, and the score of the node that it relies on."""

    def __init__(self, pace: float) -> None:
        self.timeout = self._timeout_min = min(0.4 + 2 * pace, _TIMEOUT_MAX)
        self.score = 0
        # The needless copies of earlier entries, and when the last copy left.
        self._owed, self._asked_at = 0, time.monotonic()

    def pause(self, hedges: int, age: float, liars: int) -> float:
        """The time from an entry's last hedge, or from its sending, to the next."""
        if hedges == 0:
            return self.timeout if self.score == _TRUSTED else self._head_start
        if hedges == 1:
            return min(_PAUSE, max(_TIMEOUT_MAX - age, 0) + _PAUSE / 2)
        return min(max(_PAUSE / 2, age / 4), _EARNING_TIME / _budget(liars))

    def width(self, hedges: int, liars: int) -> int:
        return 1 if hedges == 0 and self.score == _TRUSTED else min(max(liars, 1), 2)

    def affordable_at(self, liars: int, held: int) -> float:
        """When an entry may have another copy, if no helper has said that it took these."""
        return self._asked_at + _EARNING_TIME / _budget(liars) * self._is_spent(liars, held)

    def pay(self, now: float, liars: int, held: int) -> None:
        earned = int((now - self._asked_at) * _budget(liars) / _EARNING_TIME)
        # An entry that has had to wait for a later helper pays no more for earlier entries.
        is_forgiven = held >= _OVERDRAFT and self._is_spent(liars, held)
        self._owed, self._asked_at = 0 if is_forgiven else max(self._owed - earned, 0), now

    def charge(self, liars: int, copies: int, waited: float, lags: list[float]) -> None:
        """Charges a saved entry's copies, unless the log was quick, or a helper says so."""
        if waited <= self._timeout_min or any(self._vote(waited, lag) < 0 for lag in lags):
            self._owed = 0
        else:
            self._owed = min(self._owed + copies, _budget(liars) + _OVERDRAFT * (copies <= _OVERDRAFT))

    def judge(self, waited: float, lags: list[float], was_hedged: bool, is_first: bool) -> bool:
        """Scores the node on a receipt, and returns whether to leave it."""
        votes = sum(self._vote(waited, lag) for lag in lags)
        if not was_hedged and waited <= self.timeout:
            votes = 2
        elif not is_first and (votes <= 0 or self.score == _TRUSTED):
            votes = min(votes, 0) - 1
        self.score = votes if votes < 0 and self.score == _TRUSTED else min(self.score + votes, _TRUSTED)
        timeout = 2.5 * min(lags) if lags else min(3 * waited, self.timeout * 63 / 64)
        self.timeout = min(max(timeout, self._timeout_min), _TIMEOUT_MAX)
        return self.score <= _LEFT

    def _vote(self, waited: float, lag: float) -> int:
        return 1 if waited < min(lag, _TIMEOUT_MAX) + self._head_start else 0 if waited <= 2 * lag else -2

    def _is_spent(self, liars: int, held: int) -> bool:
        return self._owed + held >= _budget(liars) + _OVERDRAFT * (held < _OVERDRAFT)

    @property
    def _head_start(self) -> float:
        return self.timeout * 3 / 8


def _budget(liars: int) -> int:
    return min(2 * max(liars, 1) + 1, _BUDGET_MAX)


class Race:
    """The requests for one entry's receipt. Its age counts on from node to node, so no liar can set it back.

    Each request has a thread of its own, and ends by itself.
    """

    def __init__(self, hedge: Hedge, others: Iterable[int], liars: int, submit: Submit) -> None:
        self._hedge, self._others, self._liars, self._submit = hedge, list(others), liars, submit
        self._began, self._hedges, self._hedged = time.monotonic(), 0, -inf
        self._hedge_at = self._began + hedge.pause(0, 0, liars)
        # How many copies have left, the helpers that got them, and those that say that they took one.
        self._copies = 0
        self._helpers: set[int] = set()
        self._takers: set[int] = set()
        self._pending: dict[Future[Any], int] = {}
        # When each node in use is to be asked, if it has no request open, and when it last was.
        self._due: dict[int, float] = {}
        self._asked_at: dict[int, float] = {}
        # Each node's last lag and until when that holds, and when its first lag said that the receipt is due.
        self._lags: dict[int, tuple[float, float]] = {}
        self._forecasts: dict[int, float] = {}

    def run(self, own: int, check: Callable[[int, Any], T], deadline: float) -> tuple[int, T]:
        """The node to rely on next, and what `check` gives for the first answer that passes it.

        It fails as soon as `own` does, or says after the deadline that it is still waiting.
        """
        if own not in self._pending.values():
            self._due[own] = 0
        while True:
            left = max(self._send_due(own) - time.monotonic(), 0)
            if not self._pending:
                time.sleep(left)
            for request in sorted(
                wait(self._pending, left, FIRST_COMPLETED).done, key=self._pending.__getitem__
            ):
                node = self._pending.pop(request)
                try:
                    result = check(node, request.result())
                except FAILURES as failure:
                    if isinstance(failure, Waiting):
                        self._due[node] = self._asked_at[node] + _REPEAT
                    else:
                        self._forecasts.pop(node, None)
                        self._others.append(node)
                        # A helper that has failed holds no copy, even if it is now the client's node.
                        self._copies -= node in self._helpers
                        self._helpers.discard(node)
                        self._takers.discard(node)
                    if node == own and not (isinstance(failure, Waiting) and time.monotonic() < deadline):
                        raise
                else:
                    return self._choose(own, node), result

    @property
    def _held(self) -> int:
        return self._copies - len(self._takers)

    def _send_due(self, own: int) -> float:
        """Returns when more will be due."""
        now, hedge = time.monotonic(), self._hedge
        in_use = {*self._pending.values(), *self._due}
        spare = [node for node in self._others if node not in in_use]
        may_all_lie = len(in_use & {own, *self._forecasts}) <= max(self._liars, 1)
        hedge_at = max(self._hedge_at, hedge.affordable_at(self._liars, self._held))
        hedge_at = max(hedge_at, self._began + _ENOUGH_FOR * (not may_all_lie)) if spare else now + _REPEAT
        if hedge_at <= now:
            for node in spare[: hedge.width(self._hedges, self._liars)]:
                if hedge.affordable_at(self._liars, self._held) <= now:
                    hedge.pay(now, self._liars, self._held)
                    self._copies += 1
                    self._helpers.add(node)
                    self._others.remove(node)
                    self._due[node] = now
            self._hedged = now
            self._hedges += 1
            hedge_at = self._hedge_at = now + hedge.pause(self._hedges, now - self._began, self._liars)
        for node in [node for node, due in self._due.items() if due <= now]:
            del self._due[node]
            self._ask(node, None if node == own else now - self._began)
        return min([hedge_at, *self._due.values()])

    def _ask(self, node: int, age: float | None) -> None:
        request: Future[Any] = Future()
        self._pending[request], self._asked_at[node], lines = node, time.monotonic(), 0

        def hear(lag: float, is_full: bool) -> None:
            nonlocal lines
            now, lines = time.monotonic(), lines + 1
            lag = max(lag, now - self._asked_at[node]) if lines == 1 else lag
            is_taken = not is_full and (lag <= _SLOW_LAG or now - self._began >= 1.5 * lag)
            if age is not None and is_taken:
                self._takers.add(node)
            self._lags[node] = lag, inf if is_taken or lines > 1 or lag <= _SLOW_LAG else now + lag / 2
            self._forecasts.setdefault(node, now + lag)

        def work() -> None:
            try:
                request.set_result(self._submit(node, age, hear))
            except Exception as error:
                request.set_exception(error)

        Thread(target=work, daemon=True).start()

    def _choose(self, own: int, first: int) -> int:
        now, forecasts = time.monotonic(), dict(self._forecasts)
        lags = [lag for node, (lag, until) in dict(self._lags).items() if node != own and now <= until]
        self._hedge.charge(self._liars, self._copies, now - self._began, lags)
        is_left = self._hedge.judge(now - self._began, lags, self._hedges > 0, first == own)
        is_gone = forecasts.pop(own, None) is None and first != own
        if not (is_left or is_gone):
            return own
        return min(forecasts, key=lambda node: abs(forecasts[node] - now), default=first)


def require_receipt(outcome: dict[str, Any]) -> dict[str, Any]:
    """The part of an outcome that has a path."""
    proof: dict[str, Any] = outcome.get("logged", outcome)
    if "path" not in proof and (outcome.get("state") == "waiting" or outcome.get("reason") == "overloaded"):
        raise Waiting(f"the entry is not saved: {outcome}")
    require("path" in proof, f"the entry is not saved: {outcome}")
    return proof
