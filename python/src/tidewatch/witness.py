"""A client as a witness to what a valley has saved.

Nodes that were all put back to an earlier state cannot tell each other so. One that has seen no new seal
since its start therefore names its newest round in every answer, and is shown any later seal.
"""

import time
from collections.abc import Callable
from contextlib import suppress
from threading import Thread

from .connections import FAILURES
from .proofs import Seal
from .roster import Roster

# A node is shown a seal no more often, whatever it claims.
_PAUSE_S = 0.5


class Witness:
    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self._next_at: dict[int, float] = {}

    def hear(self, node: int, sealed: int, show: Callable[[Seal], object]) -> None:
        """Takes the newest round that a node names. The caller does not wait for `show`."""
        seal, now = self._roster.seal_after(sealed), time.monotonic()
        if seal and now >= self._next_at.get(node, now):
            self._next_at[node] = now + _PAUSE_S
            Thread(target=_try, args=(show, seal), daemon=True).start()


def _try(show: Callable[[Seal], object], seal: Seal) -> None:
    """If it fails, the node's next answer asks again."""
    with suppress(*FAILURES):
        show(seal)
