"""Who is in a valley, and a sensor's means to sign in it."""

import struct
import time
import tomllib
from bisect import bisect_left
from collections.abc import Iterable
from pathlib import Path
from threading import RLock
from typing import Any, Self

from nacl.signing import SigningKey

from .chains import time_bits
from .editions import Edition, epoch_of, restored_heads, text_summary
from .entry import Entry, Gap, Measurement, Pack, Payload, Reading
from .errors import decoding, require, without_seeds
from .marks import Mark, Order
from .proofs import MarkReceipt, Seal
from .signatures import ed25519_holds, enough_signed, tag


class Roster:
    """A checked list of a valley's nodes and sensors: the one thing that must be trusted.

    It remembers its earlier editions, so old receipts stay valid. Its attributes are the newest edition's.
    """

    def __init__(self, toml: str) -> None:
        self._closings: list[MarkReceipt] = []
        self._heads: list[list[tuple[int, int, bytes]]] = []
        self.newest_seal: Seal | None = None
        self._changing = RLock()
        with decoding("roster"):
            file = tomllib.loads(toml)
            require(file["epoch"] == 1, f"its epoch is {file['epoch']}, and a file must begin with epoch 1")
            self.name: str = file["name"]
            self._editions = [Edition(file)]
            self._show(self._editions[0])
            for change in file.get("change", []):
                self.follow(change)

    @classmethod
    def load(cls, path: str | Path) -> Self:
        return cls(_read(path, "roster"))

    def follow(self, change: Any) -> None:
        """Takes the change that ended the newest epoch, from anyone. Raises `Invalid` if it is false."""
        with self._changing, decoding("change"):
            edition, text = self._editions[-1], change["text"]
            require(isinstance(text, str), "the change has no text")
            order = Order.from_hex(change["closing"]["order"])
            closing = MarkReceipt.from_json(change["closing"]["mark"])
            mark, seal = closing.entry, closing.seal
            epochs = {order.epoch, epoch_of(mark.round), epoch_of(seal.round)}
            require(epochs == {self.epoch}, "the change ends another epoch")

            epoch = struct.pack("<I", self.epoch)
            message = tag("tidewatch/2/order") + self.network + epoch + order.roster + order.text_summary
            is_ordered = not edition.holder_keys or enough_signed(
                edition.holder_keys, edition.threshold, order.holders, message, order.signature
            )
            require(is_ordered, "the authority did not sign the change")
            closing.verify_sealed(self)
            require(mark.is_closing and closing.index == seal.size - 1, "the mark does not close the epoch")
            require(text_summary(text) == order.text_summary, "the order is for another text")
            following = edition.changed(text)
            require(following.hash == order.roster == mark.roster, "the change gives another roster")
            self._editions.append(following)
            self._heads.append(restored_heads(text))
            self._closings.append(closing)
            self._show(following)

    def _show(self, edition: Edition) -> None:
        self.network = edition.network
        self.hash = edition.hash
        self.urls, self.likely_ips = edition.urls, edition.likely_ips
        self.quorum, self.pace_ms = edition.quorum, edition.pace_ms
        self.sensor_keys, self.sensor_names = edition.sensor_keys, edition.sensor_names
        self.revoked = edition.revoked
        self.epoch = edition.epoch

    def place(self, node: int) -> tuple[str, bytes | None]:
        """One of `urls`, and the key of the node that the roster has there, if any."""
        with self._changing:
            require(node < len(self.urls), "it has left the roster")
            return self.urls[node], self._editions[-1].link_keys.get(self.urls[node])

    def sensor_id(self, sensor: int | str) -> int:
        """The id of the sensor that has this id or name."""
        ids = range(len(self.sensor_names))
        require(sensor in ids or sensor in self.sensor_names, "the roster has no such sensor")
        return self.sensor_names.index(sensor) if isinstance(sensor, str) else sensor

    def message(self, payload: Payload) -> bytes:
        """What a sensor signs."""
        return tag("tidewatch/1/entry") + self.network + bytes(payload)

    def at(self, index: int) -> Edition:
        """The edition that was in force at an index."""
        return self._editions[bisect_left(self._closings, index, key=lambda it: it.index)]

    def verify_entry(self, entry: Entry, index: int | None = None) -> None:
        """Raises `Invalid` unless its sensor has signed the entry, with its key of now or of an index."""
        edition, sensor = self._editions[-1] if index is None else self.at(index), entry.payload.sensor
        require(sensor < len(edition.sensor_keys), "the roster has no such sensor")
        require(sensor not in edition.revoked, "the sensor is revoked")
        is_signed = ed25519_holds(edition.sensor_keys[sensor], self.message(entry.signed), entry.signature)
        require(is_signed, "the entry is not its sensor's")

    def was_signed(self, entry: Entry) -> bool:
        """Whether any key that its sensor has had signed the entry."""
        sensor, message = entry.payload.sensor, self.message(entry.signed)
        keys = {key for edition in self._editions for key in edition.sensor_keys[sensor : sensor + 1]}
        return any(ed25519_holds(key, message, entry.signature) for key in keys)

    def sealers(self, seal: Seal) -> Edition:
        """The edition whose nodes must have signed. Raises `Invalid` if its closing contradicts the seal."""
        epoch = min(epoch_of(seal.round), self.epoch)
        require(not self._editions[epoch - 1].has_lost(seal.round), "the seal was lost in a restore")
        if epoch <= len(self._closings):
            closing = self._closings[epoch - 1]
            is_same = (seal.size, seal.root) == (closing.seal.size, closing.seal.root)
            fits = seal.size < closing.seal.size if seal.round < closing.entry.round else is_same
            require(fits, "the seal contradicts the end of its epoch")
            heads = [it[1:] for it in self._heads[epoch - 1] if it[0] <= seal.round < closing.entry.round]
            require(not heads or heads[-1] == (seal.size, seal.root), "the seal was lost in a restore")
        return self._editions[epoch - 1]

    def note_verified(self, seal: Seal) -> None:
        """Keeps the newest seal, against nodes that forget it."""
        with self._changing:
            if not self.newest_seal or seal.round > self.newest_seal.round:
                self.newest_seal = seal

    def seal_after(self, sealed: int) -> Seal | None:
        """The newest verified seal of this round's epoch, if it is of a later round."""
        epoch = epoch_of(sealed)
        seal = self._closings[epoch - 1].seal if 1 <= epoch <= len(self._closings) else self.newest_seal
        return seal if seal and seal.round > sealed and epoch_of(seal.round) == epoch else None

    def require_named(self, mark: Mark) -> None:
        """Raises `Invalid` if a mark of the present log names another roster for one of this one's epochs."""
        epoch = epoch_of(mark.round) + mark.is_closing
        require(
            epoch > self.epoch or self._editions[epoch - 1].hash == mark.roster,
            "a restore has undone one of this roster's changes: get the valley's present roster",
        )

    def cuts_off(self, seal: Seal) -> bool:
        """Whether the seal's epoch has ended with a shorter log, or was lost in a restore."""
        epoch = epoch_of(seal.round)
        if self._editions[min(epoch, self.epoch) - 1].has_lost(seal.round):
            return True
        return epoch <= len(self._closings) and self._closings[epoch - 1].seal.size < seal.size

    def verify_mark(self, mark: Mark, seal: Seal) -> None:
        """Raises `Invalid` if a mark speaks of a later round or time than its seal can know."""
        require(mark.dated < mark.round <= seal.round, "the mark is of a later round than its seal")
        if epoch_of(seal.round) <= len(self._closings):
            ended = self._closings[epoch_of(seal.round) - 1].entry.time
            require(time_bits(mark.time) <= time_bits(ended), "the mark is later than the end of its epoch")

    def rests_on_retired_keys(self, seal: Seal) -> bool:
        """Whether replaced nodes could have forged the seal. If so, ask for its receipt again."""
        then, now = self.sealers(seal), self._editions[-1]
        if then.seated_in == now.seated_in or seal.size == self._closings[epoch_of(seal.round) - 1].seal.size:
            return False
        signers = int.from_bytes(seal.signers, "little")
        staying = sum(
            signers >> place & 1 for place, key in enumerate(then.vote_keys) if key in now.vote_keys
        )
        return staying <= (len(then.vote_keys) - 1) // 3

    def follows_a_restore(self, seal: Seal) -> bool:
        """Whether a dated restore has ended an epoch before the seal's."""
        return self._editions[min(epoch_of(seal.round), self.epoch) - 1].restored_at > 0

    def holds_mark(self, mark: Mark, index: int) -> bool:
        """Whether a mark names this roster or a forerunner, and stands within that one's epoch."""
        epoch = epoch_of(mark.round) + mark.is_closing
        is_named = epoch <= self.epoch and self._editions[epoch - 1].hash == mark.roster
        return is_named and (epoch == self.epoch or index < self._closings[epoch - 1].seal.size)

    def refuse_outdated(self, seal: Seal) -> None:
        """Raises `Invalid` for a seal that retired keys could forge. Only a kept receipt may rest on one."""
        if self.sealers(seal).seated_in != self._editions[-1].seated_in:
            closing = self._closings[epoch_of(seal.round) - 1]
            require(seal.size == closing.seal.size, "the seal is older than the last change of nodes")


class Sensor:
    """One sensor's secret. The caller keeps count: never sign two payloads for one number."""

    def __init__(self, roster: Roster, seed: bytes) -> None:
        self._roster = roster
        require(isinstance(seed, bytes) and len(seed) == 32, "a seed is 32 bytes")
        self._secret = SigningKey(seed)
        key = bytes(self._secret.verify_key)
        require(key in roster.sensor_keys, "the roster has no sensor with this key")
        self.id = roster.sensor_keys.index(key)
        require(self.id not in roster.revoked, "this key is revoked")

    @classmethod
    def load(cls, roster: Roster, path: str | Path) -> Self:
        with decoding("key"):
            return cls(roster, bytes.fromhex(_read(path, "key")))

    def reading(self, number: int, *measurements: Measurement, time_ms: int | None = None) -> Entry:
        """Signs a reading, taken now unless a time is given."""
        time_ms = time.time_ns() // 1_000_000 if time_ms is None else time_ms
        return self._sign(Reading(self.id, number, time_ms, measurements))

    def backlog(
        self, first: int, rows: Iterable[tuple[int, Iterable[Measurement]]], *, is_import: bool = False
    ) -> list[Entry]:
        """Signs rows in packs, under the numbers from `first` on. Each is a time in ms and its measurements.

        Keep the entries until they are saved. None of these numbers may have been signed before.
        With `is_import` they are signed as old records, which move no gate.
        """
        readings = [
            Reading(self.id, number, at, tuple(it), is_import) for number, (at, it) in enumerate(rows, first)
        ]
        entries, start = [], 0
        while start < len(readings):
            count = max(1, Pack.room_for(readings[start : start + Pack.READINGS_MAX]))
            run = tuple(readings[start : start + count])
            entries.append(self._sign(Pack(run) if count > 1 else run[0]))
            start += count
        return entries

    def gap(self, first: int, last: int) -> Entry:
        """Signs away numbers whose readings are lost."""
        return self._sign(Gap(self.id, first, last))

    def _sign(self, payload: Payload) -> Entry:
        return Entry(payload, self._secret.sign(self._roster.message(payload)).signature)


def _read(path: str | Path, what: str) -> str:
    try:
        with decoding(what):
            return Path(path).read_text(encoding="utf-8")
    except OSError as error:
        raise OSError(error.errno, error.strerror, without_seeds(str(path))) from None
