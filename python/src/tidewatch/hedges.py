"""Hedged submissions: an entry whose receipt is late goes to further nodes, side by side."""

import time
from collections.abc import Callable
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from contextlib import suppress
from http.client import HTTPException
from threading import Event
from typing import Any, TypeVar

from .errors import Invalid, decoding, require

T = TypeVar("T")

HELPERS_MAX = 8
# The first helper gets a copy at the first of these ages.
# At the second the others do, if they say that the log is moving.
_AGES_S = (0.9, 1.5)
# With more lag than this, a copy would come too late, and only add to the log's work.
_LAG_MS_MAX = 900
# A node that says so, or gives no receipt, is asked again after this,
# or liars could hide the end of a stall.
_PAUSE_S = 1.5


class Race:
    """The requests for one entry's receipt. Its age counts on from node to node, so no liar can set it back.

    `submit` and `ask_lag` give a node's answer, and run in threads of their own.
    """

    def __init__(
        self, own: int, helpers: list[int], submit: Callable[[int], Any], ask_lag: Callable[[int], Any]
    ) -> None:
        def submit_if_moving(node: int) -> Any:
            with decoding("answer"):
                while ask_lag(node)["lag_ms"] > _LAG_MS_MAX:
                    require(not self._closed.wait(_PAUSE_S), "it says that the log is slow")
            return submit(node)

        first, second = (time.monotonic() + age for age in _AGES_S)
        self._due = [(first, submit, node) for node in helpers[:1]]
        self._due += [(second, submit_if_moving, node) for node in helpers[1:]]
        self._submit, self._submit_if_moving, self._panel = submit, submit_if_moving, {own, *helpers}
        self._pool = ThreadPoolExecutor(HELPERS_MAX + 2)
        self._pending: dict[Future[Any], int] = {}
        self._closed = Event()

    def close(self) -> None:
        """Requests that are under way end by themselves."""
        self._closed.set()
        self._pool.shutdown(wait=False)

    def run(self, own: int, check: Callable[[int, Any], T]) -> tuple[int, T]:
        """The first node whose answer passes `check`, and what that gives. It fails as soon as `own` does."""
        request = self._pool.submit(self._submit, own)
        self._pending[request] = own
        while True:
            while self._due and self._due[0][0] <= time.monotonic():
                _, send, node = self._due.pop(0)
                if node != own:
                    self._pending[self._pool.submit(send, node)] = node
            left_s = max(self._due[0][0] - time.monotonic(), 0) if self._due else None
            answered = wait(self._pending, left_s, FIRST_COMPLETED).done
            for answer in answered - {request}:
                node = self._end(answer)
                with suppress(HTTPException, Invalid, OSError):
                    return node, check(node, answer.result())
            if request in answered:
                return self._end(request), check(own, request.result())

    def _end(self, request: Future[Any]) -> int:
        """The request's node. One of the panel gets another, unless it has one, in case this has failed."""
        node = self._pending.pop(request)
        if node in self._panel - {*self._pending.values(), *(due for _, _, due in self._due)}:
            self._due.append((time.monotonic() + _PAUSE_S, self._submit_if_moving, node))
        return node
