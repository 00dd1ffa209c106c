"""Asking enough nodes: a quorum, or a sample in which one of those who answer is correct.

Liars can always answer, so answers are set against the number of nodes asked. `docs/alerts.md` has the odds.
"""

import random
import time
from collections.abc import Callable, Container, Iterator
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from contextlib import contextmanager
from functools import cache
from http.client import HTTPException
from math import comb
from statistics import median_low
from threading import Condition

from .errors import Invalid, require

SAMPLE_MIN = 16
_ASKED_MAX = 256
_WIDEN_AFTER_S = 0.5
_PLACES_MIN = 4
# Liars alone are enough among the first m nodes once in this many draws, for each m.
_ODDS = 10**10


class Witnesses:
    """Nodes in a random order. It is drawn once, since each draw is a chance for the liars."""

    def __init__(self, nodes: int, fewest: int) -> None:
        self._order = random.SystemRandom().sample(range(nodes), min(nodes, max(_ASKED_MAX, 16 * fewest)))
        self._nodes, self._fewest = nodes, fewest

    def highest(self, ask: Callable[[int], int]) -> int:
        """The highest of enough nodes' answers. Raises `Invalid` if too few give one."""
        answers: dict[int, int] = {}
        pending: dict[Future[int], int] = {}
        asked, widen_at, failure = 0, 0.0, ""
        pool = ThreadPoolExecutor(_ASKED_MAX)
        try:
            while not self._are_enough(answers):
                if not pending or time.monotonic() >= widen_at:
                    more = self._order[asked : max(2 * asked, self._fewest)]
                    pending |= {pool.submit(ask, node): node for node in more}
                    asked, widen_at = asked + len(more), time.monotonic() + _WIDEN_AFTER_S
                if not pending:
                    raise Invalid(f"only {len(answers)} of {asked} nodes answer; {failure}")
                for done in wait(pending, _WIDEN_AFTER_S, FIRST_COMPLETED).done:
                    node = pending.pop(done)
                    try:
                        answers[node] = done.result()
                    except (HTTPException, Invalid, OSError) as error:
                        failure = f"node {node}: {error}"
        finally:
            pool.shutdown(wait=False, cancel_futures=True)
        return max(answers.values())

    def _are_enough(self, answered: Container[int]) -> bool:
        count = 0
        for asked, node in enumerate(self._order, 1):
            count += node in answered
            if node in answered and count >= self._fewest and _beats_liars(self._nodes, asked, count):
                return True
        return False


class Window:
    """How many requests of one question are under way at once.

    The answers of a whole quorum would choke a thin link. But liars that never answer would fill any fixed
    number of places. So each quick answer adds a place, and each slow one takes one away again.

    On a long link no answer comes within `quick_s`, so each is also held against those that were asked for
    while the window was at its smallest. And while no answers come at all, there may be room for one
    more. But the answers under way may be sharing a thin link, so each further place takes twice as long.
    """

    def __init__(self, quick_s: float) -> None:
        self._quick_s, self._is_open, self._changed = quick_s, True, Condition()
        self._places, self._taken = _PLACES_MIN, 0
        self._unqueued_s: list[float] = []
        self._stirred_at, self._lull_s = time.monotonic(), quick_s / 4

    def close(self) -> None:
        """Turns away the requests that still wait."""
        with self._changed:
            self._is_open = False
            self._changed.notify_all()

    @contextmanager
    def place(self) -> Iterator[None]:
        is_unqueued, asked = self._take_place(), time.monotonic()
        try:
            yield
            self._note_answer(time.monotonic() - asked, is_unqueued)
        finally:
            with self._changed:
                self._taken -= 1
                self._changed.notify(2)

    def _take_place(self) -> bool:
        """Returns whether the window is at its smallest."""
        with self._changed:
            while self._is_open and self._taken >= self._places:
                left_s = self._stirred_at + self._lull_s - time.monotonic()
                if left_s > 0:
                    self._changed.wait(left_s)
                else:
                    self._places, self._stirred_at = self._places + 1, time.monotonic()
                    self._lull_s *= 2
            require(self._is_open, "its answer is no longer needed")
            self._taken += 1
            return self._places == _PLACES_MIN

    def _note_answer(self, took_s: float, is_unqueued: bool) -> None:
        with self._changed:
            self._stirred_at, self._lull_s = time.monotonic(), max(took_s, self._quick_s / 4)
            if is_unqueued or not self._unqueued_s:
                self._unqueued_s.append(took_s)
            # A median, since one node may be next door, or a liar.
            quick_s = min(max(median_low(self._unqueued_s) * 1.25, self._quick_s), 3 * self._quick_s)
            self._places = self._places + 1 if took_s < quick_s else max(self._places - 1, _PLACES_MIN)


@cache
def _beats_liars(nodes: int, asked: int, count: int) -> bool:
    """Whether it is implausible that `count` or more of `asked` random nodes lie."""
    liars = (nodes - 1) // 3
    draws = sum(comb(liars, k) * comb(nodes - liars, asked - k) for k in range(count, asked + 1))
    return draws * _ODDS <= comb(nodes, asked)
