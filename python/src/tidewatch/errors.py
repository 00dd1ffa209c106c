"""Why something was not believed."""

import struct
from collections.abc import Iterator
from contextlib import contextmanager


class Invalid(ValueError):
    """An entry, roster or proof is malformed or false."""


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
        raise Invalid(f"malformed {what}: {error!r}") from error
