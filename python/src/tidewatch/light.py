"""Following a few sensors, with a nonce in each request."""

from __future__ import annotations

import secrets
import time
from collections.abc import Iterator
from dataclasses import dataclass, replace
from functools import partial
from typing import TYPE_CHECKING
from urllib.parse import urlencode

from .entry import Entry
from .errors import Invalid, require
from .held import Held
from .marks import Mark
from .proofs import FreshnessProof, MarkReceipt
from .updates import Cursor, Update, parse_answer

if TYPE_CHECKING:
    from .client import Client

# It waits so long after an answer, or up to the second figure after a draw if its bytes are over the budget.
_PAUSE_S, _DRAWS_APART_S_MAX = 1.125, 2.0
_BYTES_PER_S = 2200
# A connection's packets and a request's headers.
_OVERHEAD_BYTES = 1100
_UNPROVED_MAX = 2**20


@dataclass(frozen=True)
class View:
    """The next entries of some sensors, as `Client.follow` gives them, but with zeros for signatures.

    Together with the earlier views it has all of theirs that were saved at `as_of`, by `time.monotonic`.
    That is None while the follower catches up. A later follower can start at `next`.
    """

    entries: list[tuple[float, Entry]]
    next: int
    as_of: float | None


class LightFollower:
    """The state of `Client.watch`."""

    def __init__(self, client: Client, sensors: list[int], start: int) -> None:
        self._client, self._sensors, self._next = client, sensors, start
        self._cursor: Cursor | None = None
        self._held = Held(client._roster)
        self._patience, self._bytes = client._patience, 0

    def views(self) -> Iterator[View]:
        while True:
            as_of, proved, entries = self._client._retry(self._draw)
            size = proved.index + 1 if proved else 0
            while self._cursor is None or self._cursor.next < size:
                entries = self._client._retry(self._step)
                yield from self._whole()
                if self._next < size:
                    yield self._view(entries)
            if proved and self._held.seal:
                self._client._retry(partial(self._client._tie, proved.seal, self._held.seal))
            apart = min(self._bytes / _BYTES_PER_S, _DRAWS_APART_S_MAX)
            due = max(time.monotonic() + _PAUSE_S, as_of + apart)
            yield self._view(entries, as_of)
            time.sleep(max(0, due - time.monotonic()))

    def _view(self, entries: list[tuple[int, Entry]], as_of: float | None = None) -> View:
        return View([row for index, entry in entries for row in entry.unpack(index)], self._next, as_of)

    def _draw(self) -> tuple[float, MarkReceipt | None, list[tuple[int, Entry]]]:
        """A moment, and either a mark that follows all that was saved by then, or those very entries."""
        drawn, nonce = time.monotonic(), secrets.token_bytes(32)
        answer = self._ask(self._cursor, nonce=nonce.hex(), limit=128 + 4 * len(self._sensors))
        if isinstance(answer, FreshnessProof):
            answer.verify(self._client._roster, nonce)
            self._held.check_nonce(answer.mark.index)
            return drawn, answer.mark, []
        if not (self._cursor and answer.states):
            raise Invalid("its entries have no proof")
        answer.require_nonce(nonce)
        return drawn, None, self._move(answer, *self._cursor.after(answer, self._next))

    def _step(self) -> list[tuple[int, Entry]]:
        """Reads from one node up to a proof that is of use. The time for that doubles when it runs out."""
        cursor, entries, began = self._cursor, list[tuple[int, Entry]](), time.monotonic()
        count = 0
        while time.monotonic() < began + self._patience:
            update = self._ask(cursor)
            if not isinstance(update, Update):
                raise Invalid("it answers another question")
            if cursor:
                cursor, more = cursor.after(update, self._next)
                more = [it for it in more if it[0] >= self._next]
                count += len(more)
                if count > _UNPROVED_MAX:
                    entries.clear()
                else:
                    entries += more
            else:
                cursor = Cursor.open(self._sensors, update)
                if cursor.next > self._next:
                    require(update.marks[-1][1].previous is None, "its opening is too late")
                    self._cursor, self._held.seal = cursor, update.seal
                    return []
            if update.states and (cursor.next > self._next or cursor.next == update.seal.size):
                require(cursor.next >= self._next, f"index {self._next} is past the end of its log")
                self._patience = max(self._client._patience, 3 * (time.monotonic() - began))
                # A liar could make true steps just too slowly to ever arrive.
                self._client._order.rotate(-1 if self._cursor else 0)
                if count > _UNPROVED_MAX:
                    self._cursor, self._held.seal = cursor, update.seal
                    return []
                return self._move(update, cursor, entries)
        self._patience *= 2
        raise Invalid("it is too slow to prove its entries")

    def _move(
        self, update: Update, cursor: Cursor, entries: list[tuple[int, Entry]]
    ) -> list[tuple[int, Entry]]:
        self._cursor, self._next = cursor, cursor.next
        self._held.seal = update.seal
        return entries

    def _whole(self) -> Iterator[View]:
        """Reads whole pages up to the cursor.

        No chain holds the entries before the log's first mark, and a long stretch may have no states.
        """
        pages, undated = self._client._pages(self._next), list[tuple[int, Entry]]()
        while self._cursor and self._held.seal and self._next < self._cursor.next:
            page, dated = next(pages), list[tuple[int, Entry]]()
            self._client._retry(partial(self._client._tie, page.seal, self._held.seal))
            for index, leaf in zip(range(page.start, self._cursor.next), page.entries, strict=False):
                if isinstance(leaf, Mark):
                    dated += ((at, replace(it, logged=leaf.time)) for at, it in undated)
                    self._next, undated = index + 1, []
                elif isinstance(leaf, Entry) and leaf.payload.sensor in self._sensors:
                    undated.append((index, leaf))
            yield self._view(dated)

    def _ask(self, cursor: Cursor | None, **more: object) -> Update | FreshnessProof:
        """An answer whose seal is verified."""
        client, node = self._client, self._client.node
        query = {"sensors": ",".join(map(str, self._sensors)), "start": self._next, **more}
        query |= {"from": cursor.next} if cursor else {}
        data = client._request(node, f"/v1/updates?{urlencode(query, safe=',')}", is_binary=True)
        answer, self._bytes = parse_answer(data), len(data) + _OVERHEAD_BYTES
        if answer is None:
            raise Invalid("it lags behind what is sealed")
        seal = answer.seal if isinstance(answer, Update) else answer.mark.seal
        client._learn_changes(node, seal)
        self._held.check_roster()
        seal.verify(client._roster)
        for mark in [it for _, it in answer.marks] if isinstance(answer, Update) else [answer.mark.entry]:
            client._roster.require_named(mark)
        return answer
