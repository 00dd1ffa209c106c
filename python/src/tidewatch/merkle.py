"""The Merkle tree of RFC 6962."""

import hashlib
from collections.abc import Sequence
from typing import SupportsBytes

from .errors import require


def leaf_hash(entry: SupportsBytes) -> bytes:
    return hashlib.sha256(b"\x00" + bytes(entry)).digest()


def range_root(start: int, leaves: Sequence[bytes], proof: Sequence[bytes], size: int) -> bytes:
    """The root to which a range proof ties these leaves."""
    end, unused = start + len(leaves), list(reversed(proof))
    require(0 <= start < end <= size, "the index is past the end of the sealed log")

    def sibling() -> bytes:
        require(unused, "the proof is too short")
        return unused.pop()

    def walk(low: int, high: int) -> bytes:
        if high - low == 1:
            return leaves[low - start]
        middle = low + (1 << (high - low - 1).bit_length() - 1)
        if end <= middle:
            left, right = walk(low, middle), sibling()
        elif start >= middle:
            right, left = walk(middle, high), sibling()
        else:
            left, right = walk(low, middle), walk(middle, high)
        return hashlib.sha256(b"\x01" + left + right).digest()

    root = walk(0, size)
    require(not unused, "the proof is too long")
    return root
