"""The seal that a follower's log must pass through.

Each sign of a fork takes two verified seals that no one log can have, so liars cannot feign it.
"""

from collections.abc import Callable

from .errors import Forked, Invalid
from .merkle import leaf_hash, range_root
from .proofs import Page, Seal
from .roster import Roster


class Held:
    """Its checks raise `Forked`. All that they are given must have been verified."""

    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self.seal: Seal | None = None

    def check_roster(self) -> None:
        """Its epoch must not have ended short of it."""
        if self.seal and self._roster.cuts_off(self.seal):
            raise Forked(self.seal.size)

    def check_nonce(self, index: int) -> None:
        """Takes the index of a mark that holds a nonce which was drawn after the seal came."""
        self.check_roster()
        if self.seal and index < self.seal.size:
            raise Forked(self.seal.size)

    def take(self, page: Page, tie: Callable[[Seal, Seal], None], read: Callable[[int], Page]) -> None:
        """Once the pages have led past the seal, it holds the last one's. Until then, each is tied to it.

        A tie that fails proves nothing, so it then reads the entry whose proof would show a fork.
        """
        self.check_roster()
        if not self.seal or page.start + len(page.entries) >= self.seal.size:
            self._compare(page)
            self.seal = page.seal
            return
        try:
            tie(self.seal, page.seal)
        except Invalid:
            if page.seal.size >= self.seal.size:
                self._compare(read(self.seal.size - 1))
            raise

    def _compare(self, page: Page) -> None:
        if self.seal and page.entries and page.start <= self.seal.size:
            leaves = [leaf_hash(entry) for entry in page.entries]
            if range_root(page.start, leaves, page.proof, page.seal.size, self.seal.size) != self.seal.root:
                raise Forked(self.seal.size)
