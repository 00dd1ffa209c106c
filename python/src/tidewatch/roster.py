"""Who is in a valley, and a sensor's means to sign in it."""

import hashlib
import re
import struct
import time
import tomllib
from contextlib import suppress
from ipaddress import ip_address
from pathlib import Path
from typing import Self
from urllib.parse import urlsplit

from nacl.signing import SigningKey
from py_arkworks_bls12381 import G2Point

from .entry import Entry, Gap, Measurement, Reading
from .errors import decoding, require, without_seeds
from .signatures import POSSESSION_SUITE, bls_holds, ed25519_holds, is_sound_key, tag


class Roster:
    """A checked list of a valley's nodes and sensors: the one thing that must be trusted."""

    def __init__(self, toml: str) -> None:
        with decoding("roster"):
            file = tomllib.loads(toml)
            nodes, sensors = file["node"], file.get("sensor", [])
            require(4 <= len(nodes) <= 4096 and len(sensors) <= 2**20, "the roster's size is out of range")
            require(
                1 <= file["lanes"] <= 16 and 1 <= file["pace_ms"] <= 10_000,
                "its lanes or pace are out of range",
            )
            require(isinstance(file["name"], str) and file["name"], "the roster has no name")
            require(file["epoch"] == 1, f"its epoch is {file['epoch']}, and this version knows only epoch 1")

            for node in nodes:
                _check_addresses(node["udp"], node["http"])
            require(len({node["udp"] for node in nodes}) == len(nodes), "two nodes have one `udp` address")
            urls = {node["http"].rstrip("/") for node in nodes}
            require(len(urls) == len(nodes), "two nodes have one `http` address")
            names = {sensor["name"] for sensor in sensors}
            require(len(names) == len(sensors), "two sensors have one name")
            require(all(map(_is_name, names)), "a name has 1 to 255 bytes, and no control characters")

            self.name: str = file["name"]
            self.epoch: int = file["epoch"]
            self.urls: list[str] = [node["http"] for node in nodes]
            self.quorum = (len(nodes) + (len(nodes) - 1) // 3) // 2 + 1
            self.sensor_keys = [bytes.fromhex(sensor["key"]) for sensor in sensors]
            self.vote_keys = [_possessed(node["vote_key"], node["possession"]) for node in nodes]

            node_keys = [bytes.fromhex(node[field]) for node in nodes for field in ("key", "vote_key")]
            self.node_keys = node_keys[::2]
            keys = node_keys + self.sensor_keys
            require(len(set(keys)) == len(keys), "a key appears twice")
            require(all(map(is_sound_key, self.node_keys + self.sensor_keys)), "a key is not of prime order")
            counts = struct.pack("<BIII", file["lanes"], file["pace_ms"], len(nodes), len(sensors))
            self.network = hashlib.sha256(
                b"".join([tag("tidewatch/1/network"), tag(self.name), counts, *keys])
            ).digest()

    @classmethod
    def load(cls, path: str | Path) -> Self:
        return cls(_read(path, "roster"))

    def message(self, payload: Reading | Gap) -> bytes:
        """What a sensor signs."""
        return tag("tidewatch/1/entry") + self.network + bytes(payload)

    def verify_entry(self, entry: Entry) -> None:
        """Raises `Invalid` unless the entry bears the signature of its sensor."""
        require(entry.payload.sensor < len(self.sensor_keys), "the roster has no such sensor")
        key = self.sensor_keys[entry.payload.sensor]
        require(
            ed25519_holds(key, self.message(entry.payload), entry.signature), "the entry is not its sensor's"
        )

    def verify_word(self, node: int, purpose: str, body: bytes, signature: str) -> None:
        """Raises `Invalid` unless the node has signed this body under this tag."""
        message = tag(purpose) + self.network + struct.pack("<I", self.epoch) + body
        signed = bytes.fromhex(signature)
        require(
            len(signed) == 64 and ed25519_holds(self.node_keys[node], message, signed),
            "the answer is not signed for this question",
        )


class Sensor:
    """One sensor's secret. The caller keeps count: never sign two payloads for one number."""

    def __init__(self, roster: Roster, seed: bytes) -> None:
        self._roster = roster
        require(isinstance(seed, bytes) and len(seed) == 32, "a seed is 32 bytes")
        self._secret = SigningKey(seed)
        key = bytes(self._secret.verify_key)
        require(key in roster.sensor_keys, "the roster has no sensor with this key")
        self.id = roster.sensor_keys.index(key)

    @classmethod
    def load(cls, roster: Roster, path: str | Path) -> Self:
        with decoding("key"):
            return cls(roster, bytes.fromhex(_read(path, "key")))

    def reading(self, number: int, *measurements: Measurement, time_ms: int | None = None) -> Entry:
        """Signs a reading, taken now unless a time is given."""
        time_ms = time.time_ns() // 1_000_000 if time_ms is None else time_ms
        return self._sign(Reading(self.id, number, time_ms, measurements))

    def gap(self, first: int, last: int) -> Entry:
        """Signs away numbers whose readings are lost."""
        return self._sign(Gap(self.id, first, last))

    def _sign(self, payload: Reading | Gap) -> Entry:
        return Entry(payload, self._secret.sign(self._roster.message(payload)).signature)


def _read(path: str | Path, what: str) -> str:
    try:
        with decoding(what):
            return Path(path).read_text(encoding="utf-8")
    except OSError as error:
        raise OSError(error.errno, error.strerror, without_seeds(str(path))) from None


def _is_name(name: str) -> bool:
    return 1 <= len(name.encode()) <= 255 and not re.search(r"[\x00-\x1f\x7f-\x9f]", name)


def _check_addresses(udp: str, http: str) -> None:
    require(re.fullmatch(r"http://[^@?#\s]+", http), "an `http` address must be http://HOST[:PORT][/PATH]")
    peer, url = urlsplit(f"//{udp}"), urlsplit(http)
    require(peer.port and url.port != 0 and url.hostname, "an address lacks its host or its port")
    addresses = [ip_address(peer.hostname or "")]
    with suppress(ValueError):  # Only `http` may have a host name.
        addresses.append(ip_address(url.hostname or ""))
    for address in addresses:
        is_many = address.is_unspecified or address.is_multicast or str(address) == "255.255.255.255"
        require(not is_many, "an address must name one machine")


def _possessed(key_hex: str, proof_hex: str) -> G2Point:
    key = bytes.fromhex(key_hex)
    point = G2Point.from_compressed_bytes(key)
    require(
        bls_holds(point, key, bytes.fromhex(proof_hex), POSSESSION_SUITE),
        "a node does not prove its vote key",
    )
    return point
