"""Seals, receipts and pages. Each `verify` raises `Invalid` or returns nothing."""

import hashlib
import struct
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, Self

from py_arkworks_bls12381 import G2Point

from .entry import Entry
from .errors import decoding, require
from .roster import Roster
from .signatures import VOTE_SUITE, bls_holds, tag


@dataclass(frozen=True)
class Seal:
    """A quorum's signature on the log as it stood after a round."""

    round: int
    size: int
    root: bytes
    signers: bytes
    signature: bytes

    @classmethod
    def from_json(cls, json: Any) -> Self:
        with decoding("seal"):
            head, signers, signature = (
                json["head"],
                bytes.fromhex(json["signers"]),
                bytes.fromhex(json["signature"]),
            )
            return cls(_u64(head["round"]), _u64(head["size"]), _hash(head["root"]), signers, signature)

    def to_json(self) -> dict[str, Any]:
        head = {"round": self.round, "size": self.size, "root": self.root.hex()}
        return {"head": head, "signers": self.signers.hex(), "signature": self.signature.hex()}

    def message(self, roster: Roster) -> bytes:
        """What each signer voted for."""
        numbers = struct.pack("<IQQ", roster.epoch, self.round, self.size)
        return tag("tidewatch/1/seal") + roster.network + numbers + self.root

    def verify(self, roster: Roster) -> None:
        nodes, bits = len(roster.vote_keys), int.from_bytes(self.signers, "little")
        require(
            len(self.signers) == (nodes + 7) // 8 and bits >> nodes == 0, "the signers do not fit this roster"
        )
        require(bits.bit_count() >= roster.quorum, "the signers are not a quorum")
        key = sum((key for node, key in enumerate(roster.vote_keys) if bits >> node & 1), G2Point.identity())
        require(
            bls_holds(key, self.message(roster), self.signature, VOTE_SUITE), "the seal is not its signers'"
        )


@dataclass(frozen=True)
class Receipt:
    """Proof that one entry is saved."""

    entry: Entry
    index: int
    path: tuple[bytes, ...]
    seal: Seal

    @classmethod
    def from_json(cls, json: Any) -> Self:
        with decoding("receipt"):
            path = tuple(map(_hash, json["path"]))
            return cls(Entry.from_hex(json["entry"]), _u64(json["index"]), path, Seal.from_json(json["seal"]))

    def to_json(self) -> dict[str, Any]:
        path = [node.hex() for node in self.path]
        return {
            "entry": bytes(self.entry).hex(),
            "index": self.index,
            "path": path,
            "seal": self.seal.to_json(),
        }

    def verify(self, roster: Roster) -> None:
        Page(self.index, (self.entry,), self.path, self.seal).verify(roster)


@dataclass(frozen=True)
class Page:
    """Proof that a stretch of the log, which may be empty, is saved."""

    start: int
    entries: tuple[Entry, ...]
    proof: tuple[bytes, ...]
    seal: Seal

    @classmethod
    def from_json(cls, json: Any) -> Self:
        with decoding("page"):
            entries, proof = tuple(map(Entry.from_hex, json["entries"])), tuple(map(_hash, json["proof"]))
            return cls(_u64(json["from"]), entries, proof, Seal.from_json(json["seal"]))

    def verify(self, roster: Roster) -> None:
        if self.entries:
            leaves = [leaf_hash(entry) for entry in self.entries]
            root = _range_root(self.start, leaves, self.proof, self.seal.size)
            require(root == self.seal.root, "the sealed log does not hold these entries at this index")
        self.seal.verify(roster)
        for entry in self.entries:
            roster.verify_entry(entry)


def leaf_hash(entry: Entry) -> bytes:
    return hashlib.sha256(b"\x00" + bytes(entry)).digest()


def _range_root(start: int, leaves: Sequence[bytes], proof: Sequence[bytes], size: int) -> bytes:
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


def _u64(number: object) -> int:
    if type(number) is not int or not 0 <= number < 2**64:
        raise ValueError(f"{number!r} is not a 64-bit count")
    return number


def _hash(text: str) -> bytes:
    digest = bytes.fromhex(text)
    require(len(digest) == 32, "a hash has 32 bytes")
    return digest
