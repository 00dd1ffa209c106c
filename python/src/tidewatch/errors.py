"""Why something was not believed."""

import re
import struct

_MALFORMED = ArithmeticError, LookupError, RecursionError, TypeError, ValueError, struct.error
_REPLACED = "the nodes that sealed it have been replaced: ask `submit` or `prove_time` for it again"


class Invalid(ValueError):
    """An entry, roster or proof is malformed or false."""


class Forked(Invalid):
    """The valley's log is not the one that was being read, as after a restore that lost entries."""

    def __init__(self, size: int) -> None:
        super().__init__(f"the log has forked: its first {size} entries are not those that were seen sealed")


class Unverified(Invalid):
    """A kept proof may be true, but retired keys could have forged it, or a restore may have lost it."""

    def __init__(self, why: str = _REPLACED) -> None:
        super().__init__(why)


class RosterWarning(UserWarning):
    """Too few nodes show that the roster is current. If it is not, retired keys could forge any answer."""


def without_seeds(text: str) -> str:
    """A key, or its file, may have been given in the wrong place, and errors end up in logs."""
    return re.sub(r"[0-9a-fA-F]{64}", "***", text)


def require(condition: object, otherwise: str) -> None:
    if not condition:
        raise Invalid(otherwise)


class decoding:  # noqa: N801
    """Turns whatever goes wrong with a stranger's data into `Invalid`.

    It is entered four times for each entry of a history, and a `contextmanager` is slower.
    """

    def __init__(self, what: str) -> None:
        self._what = what

    def __enter__(self) -> None:
        pass

    def __exit__(self, kind: object, error: BaseException | None, trace: object) -> None:
        if error is not None and isinstance(error, _MALFORMED) and not isinstance(error, Invalid):
            why = f"{type(error).__name__}: {without_seeds(str(error))}"
            raise Invalid(f"malformed {self._what}: {why}") from None
