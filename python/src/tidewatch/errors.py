"""Why something was not believed."""

import re
import struct
from collections.abc import Iterator
from contextlib import contextmanager


class Invalid(ValueError):
    """An entry, roster or proof is malformed or false."""


def without_seeds(text: str) -> str:
    """A key, or its file, may have been given in the wrong place, and errors end up in logs."""
    return re.sub(r"[0-9a-fA-F]{64}", "***", text)


def require(condition: object, otherwise: str) -> None:
    if not condition:
        raise Invalid(otherwise)


@contextmanager
def decoding(what: str) -> Iterator[None]:
    """Turns whatever goes wrong with a stranger's data into `Invalid`."""
    try:
        yield
    except Invalid:
        raise
    except (ArithmeticError, LookupError, RecursionError, TypeError, ValueError, struct.error) as error:
        raise Invalid(f"malformed {what}: {type(error).__name__}: {without_seeds(str(error))}") from None
