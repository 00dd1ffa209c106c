"""The roster of one epoch, and what makes it sound."""

import hashlib
import re
import struct
import tomllib
from contextlib import suppress
from ipaddress import ip_address
from itertools import takewhile
from typing import Any, Self
from urllib.parse import urlsplit

from py_arkworks_bls12381 import G2Point

from .errors import decoding, require
from .merkle import leaf_hash, range_root
from .signatures import POSSESSION_SUITE, bls_holds, is_sound_key, tag

_TEXT_BYTES_MAX = 2**21
_TEXT_LEAF_BYTES = 768


class Edition:
    """Who may vote, sign readings and change the roster in one epoch."""

    def __init__(self, table: dict[str, Any], before: Self | None = None, summary: bytes = b"") -> None:
        """The first roster, or what the change with this `text_summary` has made of the one before."""
        nodes, sensors = table["node"], table.get("sensor", [])
        authority = table.get("authority", {"threshold": 0, "holder": []})
        _check_settings(table, nodes, sensors, authority)
        self._table = table
        self._proved: dict[tuple[str, str], G2Point] = before._proved if before else {}

        self.epoch: int = before.epoch + 1 if before else 1
        self.restored_at: int = table.get("restored_at", 0)
        self.urls: list[str] = [node["http"] for node in nodes]
        # For each URL, the address to try if its host cannot be looked up.
        self.likely_ips = {node["http"]: urlsplit(f"//{node['udp']}").hostname for node in nodes}
        self.quorum = (len(nodes) + (len(nodes) - 1) // 3) // 2 + 1
        self.pace_ms: int = table["pace_ms"]
        self.link_keys = {node["http"]: bytes.fromhex(node["key"]) for node in nodes}
        self.vote_keys = [self._possessed(node["vote_key"], node["possession"]) for node in nodes]
        self.threshold: int = authority["threshold"]
        self.holder_keys = [self._possessed(it["key"], it["possession"]) for it in authority["holder"]]
        self.sensor_keys = [bytes.fromhex(sensor["key"]) for sensor in sensors]
        self.sensor_names: list[str] = [sensor["name"] for sensor in sensors]
        self.revoked = {number for number, it in enumerate(sensors) if it.get("status", "active") != "active"}
        self.officers = {number for number, it in enumerate(sensors) if it.get("officer") is True}

        self._node_keys = [bytes.fromhex(node[field]) for node in nodes for field in ("key", "vote_key")]
        holder_keys = [bytes.fromhex(holder["key"]) for holder in authority["holder"]]
        keys = self._node_keys + self.sensor_keys
        require(len({*keys, *holder_keys}) == len(keys) + len(holder_keys), "a key appears twice")
        new_keys = {*self._node_keys[::2], *self.sensor_keys} - set(before.sensor_keys if before else [])
        require(all(map(is_sound_key, new_keys)), "a key is not of prime order")

        self.seated_in: int = self.epoch
        if before is None:
            counts = struct.pack("<BIII", table["lanes"], table["pace_ms"], len(nodes), len(sensors))
            self.network: bytes = _digest(tag("tidewatch/1/network"), tag(table["name"]), counts, *keys)
            if "salt" in table:
                self.network = _salted(self.network, table, _digest(bytes([self.threshold]), *holder_keys))
            self.hash: bytes = self.network
            return
        if before._node_keys == self._node_keys:
            self.seated_in = before.seated_in
        self.network = before.network
        self.hash = _digest(
            tag("tidewatch/2/roster"),
            struct.pack("<32sI32sI", self.network, self.epoch, before.hash, self.seated_in),
            _digest(*self._node_keys[1::2]),
            _digest(bytes([self.threshold]), *holder_keys),
            summary,
        )

    def changed(self, text: str) -> Self:
        """The next edition. This does not ask who has ordered it."""
        with decoding("change"):
            change = tomllib.loads(text)
            is_ours = (change["epoch"], change["roster"]) == (self.epoch, self.hash.hex())
            require(is_ours, "the change is to another roster")
            is_later = "restored_at" not in change or self.restored_at < change["restored_at"] < 2**32
            require(is_later, "a restore must be dated later than the last")
            table = self._table | change
            require("authority" in table, "the first change must state the authority")
            for kind in "node", "sensor":
                records = dict(enumerate(self._table.get(kind, [])))
                records |= {int(number): record for number, record in change.get(kind, {}).items()}
                leavers = change.get("leavers", []) if kind == "node" else []
                table[kind] = [records[number] for number in range(len(records)) if number not in leavers]
            return type(self)(table, self, text_summary(text))

    def active_key(self, sensor: int) -> bytes | None:
        return None if sensor in self.revoked else self.sensor_keys[sensor]

    def has_lost(self, round: int) -> bool:
        """Whether a round of this epoch or a later one is of a log that was lost before a restore."""
        return round > 0 and round % 2**40 <= self.restored_at * 256

    def _possessed(self, key_hex: str, proof_hex: str) -> G2Point:
        if (key_hex, proof_hex) not in self._proved:
            key = bytes.fromhex(key_hex)
            point = G2Point.from_compressed_bytes(key)
            is_proved = bls_holds(point, key, bytes.fromhex(proof_hex), POSSESSION_SUITE)
            require(is_proved, "a node or a holder does not prove its key")
            self._proved[key_hex, proof_hex] = point
        return self._proved[key_hex, proof_hex]


def epoch_of(round: int) -> int:
    return (max(0, round - 1) >> 40) + 1


def restored_heads(text: str) -> list[tuple[int, int, bytes]]:
    """The round, size and root of each head that a restore's text names."""
    lines = (re.fullmatch(r"# head = ([0-9]+) ([0-9]+) ([0-9a-f]{64})", it) for it in text.split("\n"))
    return [(int(it[1]), int(it[2]), bytes.fromhex(it[3])) for it in takewhile(bool, lines) if it]


def text_summary(text: str) -> bytes:
    """The root and the length of a change's text, as its order has them."""
    data = text.encode()
    require(0 < len(data) <= _TEXT_BYTES_MAX and b"\r" not in data, "the change's text is malformed")
    leaves = [leaf_hash(data[at : at + _TEXT_LEAF_BYTES]) for at in range(0, len(data), _TEXT_LEAF_BYTES)]
    return range_root(0, leaves, [], len(leaves)) + struct.pack("<I", len(data))


def _digest(*parts: bytes) -> bytes:
    return hashlib.sha256(b"".join(parts)).digest()


def _salted(devices: bytes, table: Any, authority: bytes) -> bytes:
    """The network of a first roster that has a salt."""
    salt = bytes.fromhex(table["salt"])
    require(len(salt) == 16, "a salt has 16 bytes")
    require("authority" in table and "retention" not in table, "it needs an authority, and no retention")
    sensors = (struct.pack("<BI", _flags(it), it.get("allowance", 0)) for it in table.get("sensor", []))
    protocol = struct.pack("<H", table.get("protocol", 1))
    return _digest(tag("tidewatch/2/network"), devices, salt, protocol, authority, *sensors)


def _flags(sensor: Any) -> int:
    return int(sensor.get("status", "active") == "active") | int(sensor.get("officer") is True) << 1


def _check_settings(table: Any, nodes: Any, sensors: Any, authority: Any) -> None:
    require(4 <= len(nodes) <= 4096 and len(sensors) <= 2**20, "the roster's size is out of range")
    is_paced = 1 <= table["lanes"] <= 16 and 1 <= table["pace_ms"] <= 10_000
    require(is_paced, "its lanes or pace are out of range")
    require(isinstance(table["name"], str) and table["name"], "the roster has no name")
    can_act = 1 <= authority["threshold"] <= len(authority["holder"]) <= 16
    require(can_act or "authority" not in table, "the authority's threshold or size is out of range")

    for node in nodes:
        _check_addresses(node["udp"], node["http"])
    require(len({node["udp"] for node in nodes}) == len(nodes), "two nodes have one `udp` address")
    urls = {node["http"].rstrip("/") for node in nodes}
    require(len(urls) == len(nodes), "two nodes have one `http` address")
    names = {sensor["name"] for sensor in sensors}
    require(len(names) == len(sensors), "two sensors have one name")
    require(all(map(_is_name, names)), "a name has 1 to 255 bytes, and no control characters")


def _is_name(name: str) -> bool:
    return 1 <= len(name.encode()) <= 255 and not re.search(r"[\x00-\x1f\x7f-\x9f]", name)


def _check_addresses(udp: str, http: str) -> None:
    require(
        re.fullmatch(r"https?://[^@?#\s]+", http), "an `http` address must be http[s]://HOST[:PORT][/PATH]"
    )
    peer, url = urlsplit(f"//{udp}"), urlsplit(http)
    require(peer.port and url.port != 0 and url.hostname, "an address lacks its host or its port")
    addresses = [ip_address(peer.hostname or "")]
    with suppress(ValueError):  # Only `http` may have a host name.
        addresses.append(ip_address(url.hostname or ""))
    for address in addresses:
        is_many = address.is_unspecified or address.is_multicast or str(address) == "255.255.255.255"
        require(not is_many, "an address must name one machine")
