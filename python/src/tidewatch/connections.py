"""Connections to nodes: name lookups, TLS, tokens and deadlines."""

import re
import socket
import ssl
import time
from collections.abc import Iterator
from concurrent.futures import Future, wait
from contextlib import closing, contextmanager, suppress
from functools import cache
from hashlib import sha256
from http.client import HTTPConnection, HTTPException
from ipaddress import ip_address
from threading import Lock, Thread, Timer
from urllib.parse import SplitResult

from .errors import Invalid, require

FAILURES = HTTPException, Invalid, OSError
# How long a lookup may take before a host is tried where it was last found.
_HEAD_START_S = 0.25

_system_tls = cache(ssl.create_default_context)


class Dialer:
    """Makes a client's connections, from any thread."""

    def __init__(self, tls: ssl.SSLContext | None, token: str | None) -> None:
        self._tls, self._token = tls, token if token is None else _checked(token.strip())
        self._lock = Lock()
        self._lookups: dict[str, tuple[float, Future[None]]] = {}
        self._found: dict[str, list[str]] = {}

    def authorization(self, url: SplitResult, key: bytes | None) -> dict[str, str]:
        """The token, in the form for this key if there is one, unless it would travel in the clear."""
        host = url.hostname or ""
        is_local = ip_address(host).is_loopback if _is_address(host) else host == "localhost"
        is_private = url.scheme == "https" or is_local
        form = self._token
        if key:
            form = sha256(f"tidewatch/2/token {key.hex()} {form}".encode()).hexdigest()[:32]
        return {"Authorization": f"Bearer {form}"} if self._token and is_private else {}

    @contextmanager
    def connected(self, url: SplitResult, likely_ip: str | None, seconds: float) -> Iterator[HTTPConnection]:
        """A connection that is cut after so long, as a socket's timeout starts anew with each byte."""
        deadline, host, is_tls = time.monotonic() + seconds, url.hostname or "", url.scheme == "https"
        with closing(HTTPConnection(url.netloc)) as connection:
            connection.sock = self._reach(host, url.port or (443 if is_tls else 80), likely_ip, seconds)
            connection.sock.settimeout(seconds)
            connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
            if is_tls:  # The handshake comes with the first write, and so within the deadline.
                connection.sock = (self._tls or _system_tls()).wrap_socket(
                    connection.sock, server_hostname=host, do_handshake_on_connect=False
                )
            timer = Timer(deadline - time.monotonic(), _cut, [connection.sock])
            timer.start()
            try:
                yield connection
            except FAILURES:
                require(time.monotonic() < deadline, "the answer is too slow")
                raise
            finally:
                timer.cancel()

    def _reach(self, host: str, port: int, likely_ip: str | None, seconds: float) -> socket.socket:
        if _is_address(host):
            return _first_to_answer([host], port, seconds)
        began, lookup = self._lookup_of(host)
        wait([lookup], max(0, began + _HEAD_START_S - time.monotonic()))
        if likely_ip and host not in self._found:
            with suppress(OSError):
                return _first_to_answer([likely_ip], port, seconds / 2)
        if host not in self._found:
            lookup.result(seconds / 2)
        return _first_to_answer(self._found[host], port, seconds)

    def _lookup_of(self, host: str) -> tuple[float, Future[None]]:
        """A lookup, and when it began. It cannot be cancelled, so a name has one at a time."""
        with self._lock:
            if host not in self._lookups or self._lookups[host][1].done():
                self._lookups[host] = time.monotonic(), Future()
                Thread(target=self._look_up, args=(host, self._lookups[host][1]), daemon=True).start()
            return self._lookups[host]

    def _look_up(self, host: str, lookup: Future[None]) -> None:
        try:
            found = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
        except (OSError, UnicodeError) as error:
            lookup.set_exception(OSError(f"its name cannot be looked up: {error}"))
        else:
            self._found[host] = [str(address[0]) for *_, address in found]
            lookup.set_result(None)


def _is_address(host: str) -> bool:
    try:
        ip_address(host)
    except ValueError:
        return False
    return True


def _first_to_answer(addresses: list[str], port: int, seconds: float) -> socket.socket:
    for address in addresses[:-1]:
        with suppress(OSError):
            return socket.create_connection((address, port), seconds / len(addresses))
    return socket.create_connection((addresses[-1], port), seconds / len(addresses))


def _checked(token: str) -> str:
    require(
        re.fullmatch(r"[\w.~+/=-]{16,512}", token, re.A), "a token is 16 to 512 letters, digits and -._~+/="
    )
    require(
        not re.fullmatch(r"[0-9a-fA-F]{64}", token), "64 hex digits may be a device's key, and are no token"
    )
    return token


def _cut(connection: socket.socket) -> None:
    with suppress(OSError):  # It may have been closed just now.
        # A TLS socket's own method would first turn its encryption off.
        socket.socket.shutdown(connection, socket.SHUT_RDWR)
