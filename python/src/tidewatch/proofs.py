"""Seals, and the proofs that rest on them. Each `verify` raises `Invalid` if its proof is false."""

from __future__ import annotations

import hashlib
import struct
from collections.abc import Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, ClassVar, Generic, Self, TypeVar, cast

from .chains import State
from .editions import epoch_of
from .entry import Entry, LogTime
from .errors import Unverified, decoding, require
from .marks import Leaf, Mark, leaf_from_hex
from .merkle import leaf_hash, range_root
from .signatures import enough_signed, tag

if TYPE_CHECKING:
    from .roster import Roster

L = TypeVar("L", bound=Leaf)
# The siblings to the left and right, of which one is empty.
NonceSteps = tuple[tuple[bytes, bytes], ...]

_STATE_TREE_HEIGHT = 20
_DATED_S = 5
_NONCE_STEPS_MAX = 64
_ZEROS = bytes(32)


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
        numbers = struct.pack("<IQQ", roster.sealers(self).seated_in, self.round, self.size)
        return tag("tidewatch/1/seal") + roster.network + numbers + self.root

    def verify(self, roster: Roster) -> None:
        nodes, signers = roster.sealers(self), int.from_bytes(self.signers, "little")
        is_signed = len(self.signers) == (len(nodes.vote_keys) + 7) // 8 and enough_signed(
            nodes.vote_keys, nodes.quorum, signers, self.message(roster), self.signature
        )
        advice = ", which may be out of date" if epoch_of(self.round) > roster.epoch else ""
        require(is_signed, f"the seal is not signed by a quorum of this roster{advice}")
        roster.note_verified(self)


@dataclass(frozen=True)
class _Inclusion(Generic[L]):
    _kind: ClassVar[type]

    entry: L
    index: int
    path: tuple[bytes, ...]
    seal: Seal

    @classmethod
    def from_json(cls, json: Any) -> Self:
        with decoding("receipt"):
            leaf, path = leaf_from_hex(json["entry"]), tuple(map(_hash, json["path"]))
            require(isinstance(leaf, cls._kind), "the receipt is for another kind of entry")
            return cls(cast(L, leaf), _u64(json["index"]), path, Seal.from_json(json["seal"]))

    def to_json(self) -> dict[str, Any]:
        path = [node.hex() for node in self.path]
        return {
            "entry": bytes(self.entry).hex(),
            "index": self.index,
            "path": path,
            "seal": self.seal.to_json(),
        }

    def verify(self, roster: Roster) -> None:
        self.verify_sealed(roster)
        _refuse_the_maybe_lost([self], roster)

    def verify_sealed(self, roster: Roster) -> None:
        """The same for a node's answer, which need not show that it has outlasted every restore."""
        Page(self.index, (self.entry,), self.path, self.seal).verify(roster)


def _refuse_the_maybe_lost(receipts: Sequence[_Inclusion[Any]], roster: Roster) -> None:
    """An abandoned restore may have had the same keys and rounds. Only a mark names its log's roster."""
    marks = [it for it in receipts if isinstance(it.entry, Mark) and roster.holds_mark(it.entry, it.index)]
    for receipt in receipts:
        is_placed = any(it.seal.root == receipt.seal.root and it.index >= receipt.index for it in marks)
        if roster.follows_a_restore(receipt.seal) and not is_placed:
            raise Unverified("it may be of a log that was lost in a restore: keep what `prove_time` gives")


class Receipt(_Inclusion[Entry]):
    """Proof that one entry of a sensor is saved."""

    _kind = Entry


class MarkReceipt(_Inclusion[Mark]):
    """Proof that a mark is in the log."""

    _kind = Mark

    def verify_sealed(self, roster: Roster) -> None:
        super().verify_sealed(roster)
        roster.verify_mark(self.entry, self.seal)


@dataclass(frozen=True)
class TimeProof:
    """Proof of when an entry was logged: its receipt, and that of the next mark."""

    receipt: Receipt | MarkReceipt
    mark: MarkReceipt
    later: MarkReceipt | None = None

    @classmethod
    def from_json(cls, json: Any) -> Self:
        with decoding("time proof"):
            later = MarkReceipt.from_json(json["later"]) if dict(json).get("later") else None
            kind = MarkReceipt if isinstance(leaf_from_hex(json["receipt"]["entry"]), Mark) else Receipt
            return cls(kind.from_json(json["receipt"]), MarkReceipt.from_json(json["mark"]), later)

    def to_json(self) -> dict[str, Any]:
        return {name: receipt.to_json() for name, receipt in vars(self).items() if receipt}

    @property
    def sealed_before(self) -> LogTime | None:
        """A time by which the entry was surely saved, if a later mark gives one."""
        time = self.later.entry.time if self.later else None
        return LogTime(time.era, time.seconds + _DATED_S) if time else None

    def verify(self, roster: Roster) -> LogTime | None:
        """Returns the log time, after which the entry was sealed, or None if the nodes had agreed on none."""
        time = self.verify_sealed(roster)
        _refuse_the_maybe_lost([it for it in vars(self).values() if it], roster)
        return time

    def verify_sealed(self, roster: Roster) -> LogTime | None:
        """The same for a node's answer, which need not show that it has outlasted every restore."""
        self.receipt.verify_sealed(roster)
        self.mark.verify_sealed(roster)
        previous, index = self.mark.entry.previous, self.receipt.index
        require(index <= self.mark.index, "the mark stands before the entry")
        require(previous is None or previous < index, "an earlier mark dates the entry")
        if self.later:
            require(self.later.entry.dated >= self.mark.entry.round, "`later` does not date this round")
            self.later.verify_sealed(roster)
        return None if previous is None else self.mark.entry.time


@dataclass(frozen=True)
class StateProof:
    """Proof of where a sensor's entries end under a seal: its last number, that index, and its chains."""

    sensor: int
    last: int
    index: int
    chain: bytes
    payload_chain: bytes
    path: tuple[bytes, ...]
    mark: MarkReceipt

    @classmethod
    def from_json(cls, json: Any) -> Self:
        with decoding("state proof"):
            state = json["state"]
            return cls(
                _u64(json["sensor"]),
                _u64(state["last"]),
                _u64(state["index"]),
                _hash(state["chain"]),
                _hash(state["payload_chain"]),
                tuple(map(_hash, json["path"])),
                MarkReceipt.from_json(json["mark"]),
            )

    @property
    def state(self) -> State:
        return State(self.last, self.index, self.chain, self.payload_chain)

    def verify(self, roster: Roster, *, is_past: bool = False) -> None:
        missing = _STATE_TREE_HEIGHT - len(self.path)
        require(self.sensor < 2**_STATE_TREE_HEIGHT and missing >= 0, "the tree has no such place")
        require(
            is_past or self.mark.index == self.mark.seal.size - 1, "the mark is not the last under its seal"
        )
        node = state_root({self.sensor: bytes(self.state)}, self.path + (_ZEROS,) * missing)
        require(node == self.mark.entry.state, "the mark does not hold this state")
        self.mark.verify_sealed(roster)


@dataclass(frozen=True)
class FreshnessProof:
    """Proof that a mark was made after a nonce was drawn. All that was saved before then stands before it."""

    steps: NonceSteps
    mark: MarkReceipt

    @classmethod
    def from_json(cls, json: Any) -> Self:
        with decoding("proof of freshness"):
            steps = (
                (_hash(it["left"]), b"") if "left" in it else (b"", _hash(it["right"]))
                for it in json["steps"]
            )
            return cls(tuple(steps), MarkReceipt.from_json(json["mark"]))

    def verify(self, roster: Roster, nonce: bytes) -> None:
        require_nonce(nonce, self.steps, self.mark.entry)
        roster.refuse_outdated(self.mark.seal)
        self.mark.verify_sealed(roster)


@dataclass(frozen=True)
class Page:
    """Proof that a stretch of the log, which may be empty, is saved."""

    start: int
    entries: tuple[Leaf, ...]
    proof: tuple[bytes, ...]
    seal: Seal

    @classmethod
    def from_json(cls, json: Any) -> Self:
        with decoding("page"):
            entries, proof = tuple(map(leaf_from_hex, json["entries"])), tuple(map(_hash, json["proof"]))
            return cls(_u64(json["from"]), entries, proof, Seal.from_json(json["seal"]))

    def verify_saved(self, roster: Roster) -> None:
        """Checks all but the sensors' signatures, which a quorum has checked before sealing them."""
        if self.entries:
            leaves = [leaf_hash(entry) for entry in self.entries]
            root = range_root(self.start, leaves, self.proof, self.seal.size)
            require(root == self.seal.root, "the sealed log does not hold these entries at this index")
        self.seal.verify(roster)

    def verify(self, roster: Roster) -> None:
        self.verify_saved(roster)
        for index, entry in enumerate(self.entries, self.start):
            if isinstance(entry, Entry):
                roster.verify_entry(entry, index)
        if roster.rests_on_retired_keys(self.seal):
            raise Unverified


def state_root(states: dict[int, bytes], siblings: Sequence[bytes]) -> bytes:
    """The root over some sensors' states. The siblings come level by level, from left to right."""

    def digest(prefix: bytes, body: bytes) -> bytes:
        return hashlib.sha256(prefix + body).digest() if any(body) else _ZEROS

    def child(position: int) -> bytes:
        require(position in nodes or unused, "the proof is too short")
        return nodes.get(position) or unused.pop()

    nodes, unused = {sensor: digest(b"\x00", it) for sensor, it in states.items()}, list(reversed(siblings))
    for _ in range(_STATE_TREE_HEIGHT):
        parents = sorted({position // 2 for position in nodes})
        nodes = {it: digest(b"\x01", child(2 * it) + child(2 * it + 1)) for it in parents}
    return nodes[0]


def require_nonce(nonce: bytes, steps: NonceSteps, mark: Mark) -> None:
    require(len(steps) <= _NONCE_STEPS_MAX, "the proof has too many steps")
    for left, right in steps:
        nonce = hashlib.sha256(b"\x01" + left + nonce + right).digest()
    require(nonce == mark.nonces != _ZEROS, "the mark does not hold this nonce")


def _u64(number: object) -> int:
    if type(number) is not int or not 0 <= number < 2**64:
        raise ValueError(f"{number!r} is not a 64-bit count")
    return number


def _hash(text: str) -> bytes:
    digest = bytes.fromhex(text)
    require(len(digest) == 32, "a hash has 32 bytes")
    return digest
