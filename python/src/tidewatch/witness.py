"""A client as a witness to what a valley has saved.

Nodes that were all put back to an earlier state cannot tell each other so. One that has seen no new seal
since its start therefore names its newest round in every answer, and is shown any later seal.
"""

import time
from collections.abc import Callable
from contextlib import suppress
from threading import Lock, Thread

from .connections import FAILURES
from .proofs import Seal
from .roster import Roster

# A node is shown a seal no more often, whatever it claims.
_PAUSE_S = 0.5
# After a failed request, it knocks at one absent node so often, and for so long at most.
_KNOCK_PAUSE_S = 0.3
_VIGIL_S = 60


class Witness:
    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self._next_at: dict[int, float] = {}
        # Each node that could not be reached, and the newest seal at that time.
        self._absent: dict[int, Seal] = {}
        self._vigil_ends: float | None = None
        self._lock = Lock()

    def hear(self, node: int, sealed: int, show: Callable[[Seal], object]) -> None:
        """Takes the newest round that a node names. The caller does not wait for `show`."""
        seal, now = self._roster.seal_after(sealed), time.monotonic()
        if seal and now >= self._next_at.get(node, now):
            self._next_at[node] = now + _PAUSE_S
            Thread(target=_try, args=(show, seal), daemon=True).start()

    def miss(self, node: int, knock: Callable[[int], object]) -> None:
        """Watches for the node's return with `knock`, which is answered at once, until a new seal comes."""
        with self._lock:
            if self._roster.newest_seal:
                self._absent[node] = self._roster.newest_seal
                if self._vigil_ends is None:
                    Thread(target=self._keep_vigil, args=(knock,), daemon=True).start()
                self._vigil_ends = time.monotonic() + _VIGIL_S

    def _keep_vigil(self, knock: Callable[[int], object]) -> None:
        while True:
            time.sleep(_KNOCK_PAUSE_S)
            with self._lock:
                node = next(
                    (it for it, seal in self._absent.items() if seal is self._roster.newest_seal), None
                )
                if time.monotonic() > (self._vigil_ends or 0):
                    self._vigil_ends = None
                    return
                if node is not None:
                    Thread(
                        target=self._knock, args=(knock, node, self._absent.pop(node)), daemon=True
                    ).start()

    def _knock(self, knock: Callable[[int], object], node: int, seal: Seal) -> None:
        with suppress(*FAILURES):
            try:
                knock(node)
            except OSError:
                with self._lock:
                    self._absent.setdefault(node, seal)


def _try(show: Callable[[Seal], object], seal: Seal) -> None:
    """If it fails, the node's next answer asks again."""
    with suppress(*FAILURES):
        show(seal)
