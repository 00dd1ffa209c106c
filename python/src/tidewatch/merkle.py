"""The Merkle tree of RFC 6962."""

import hashlib
from bisect import bisect_left
from collections.abc import Sequence
from typing import SupportsBytes

from .errors import require

# The complete subtrees of a tree, by the indices at which each starts and ends.
Peaks = dict[tuple[int, int], bytes]


def leaf_hash(entry: SupportsBytes) -> bytes:
    return hashlib.sha256(b"\x00" + bytes(entry)).digest()


def range_root(
    start: int, leaves: Sequence[bytes], proof: Sequence[bytes], size: int, prefix: int | None = None
) -> bytes:
    """The root to which a range proof ties these leaves, or that of a prefix which ends among them."""
    end, unused = start + len(leaves), list(reversed(proof))
    require(0 <= start < end <= size, "the index is past the end of the sealed log")

    def sibling() -> bytes:
        require(unused, "the proof is too short")
        return unused.pop()

    def walk(low: int, high: int) -> bytes:
        if high - low == 1:
            return leaves[low - start]
        middle = _middle(low, high)
        if end <= middle:
            left, right = walk(low, middle), sibling()
        elif start >= middle:
            right, left = walk(middle, high), sibling()
        else:
            left, right = walk(low, middle), walk(middle, high)
        return left if prefix and prefix <= middle else _parent(left, right)

    root = walk(0, size)
    require(not unused, "the proof is too long")
    return root


def extend(known: Peaks, leaves: dict[int, bytes], proof: Sequence[bytes], size: int) -> tuple[bytes, Peaks]:
    """The root to which a proof ties a known tree and later leaves, and the peaks after the last of those."""
    hashes = known | {(index, index + 1): leaf for index, leaf in leaves.items()}
    start, indices, unused = (
        max((high for _, high in known), default=0),
        sorted(leaves),
        list(reversed(proof)),
    )

    def walk(low: int, high: int) -> bytes:
        if (low, high) in hashes:
            return hashes[low, high]
        if low >= start and bisect_left(indices, low) == bisect_left(indices, high):
            require(unused, "the proof is too short")
            return hashes.setdefault((low, high), unused.pop())
        children = walk(low, _middle(low, high)), walk(_middle(low, high), high)
        return hashes.setdefault((low, high), _parent(*children))

    root, end = walk(0, size), indices[-1] + 1
    peaks = [(end >> bit + 1 << bit + 1, end >> bit << bit) for bit in range(64) if end >> bit & 1]
    return root, {peak: walk(*peak) for peak in peaks}


def require_prefix(old: tuple[int, bytes], new: tuple[int, bytes], proof: Sequence[bytes]) -> None:
    """Raises `Invalid` unless a consistency proof ties these two trees, each a size and a root."""
    (size, root), unused = old, list(proof)
    require(0 < size <= new[0], "the older log is empty, or the longer")

    def take() -> bytes:
        require(unused, "the proof is too short")
        return unused.pop()

    def walk(low: int, high: int) -> tuple[bytes, bytes]:
        if high == size:
            shared = take() if low else root
            return shared, shared
        middle, sibling = _middle(low, high), take()
        if size <= middle:
            then, now = walk(low, middle)
            return then, _parent(now, sibling)
        then, now = walk(middle, high)
        return _parent(sibling, then), _parent(sibling, now)

    require(walk(0, new[0]) == (root, new[1]) and not unused, "the two seals are not of one log")


def _parent(left: bytes, right: bytes) -> bytes:
    return hashlib.sha256(b"\x01" + left + right).digest()


def _middle(low: int, high: int) -> int:
    return low + (1 << (high - low - 1).bit_length() - 1)
