"""Ed25519 from libsodium and BLS12-381 from arkworks, under Tidewatch's rules."""

import hashlib

from nacl import bindings as sodium
from nacl.exceptions import CryptoError
from py_arkworks_bls12381 import GT, G1Point, G2Point

VOTE_SUITE = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
POSSESSION_SUITE = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"

_ORDER = 2**252 + 27742317777372353535851937790883648493
_IDENTITY = (1).to_bytes(32, "little")


def tag(text: str) -> bytes:
    return bytes([len(text.encode())]) + text.encode()


def is_sound_key(key: bytes) -> bool:
    """Whether these bytes are the canonical encoding of an Ed25519 point of prime order."""
    return len(key) == 32 and sodium.crypto_core_ed25519_is_valid_point(key)


def ed25519_holds(key: bytes, message: bytes, signature: bytes) -> bool:
    """ZIP-215's equation, for a sound key. libsodium's own check refuses some entries that nodes save."""
    r, s = signature[:32], signature[32:]
    if int.from_bytes(s, "little") >= _ORDER:
        return False
    k = sodium.crypto_core_ed25519_scalar_reduce(hashlib.sha512(r + key + message).digest())
    try:
        point = sodium.crypto_core_ed25519_sub(
            sodium.crypto_scalarmult_ed25519_base_noclamp(s),
            sodium.crypto_core_ed25519_add(r, sodium.crypto_scalarmult_ed25519_noclamp(k, key)),
        )
    except CryptoError:  # R is not a point; or s or k is 0, which nobody can make hold under a sound key.
        return False
    for _ in range(3):
        point = sodium.crypto_core_ed25519_add(point, point)
    return point == _IDENTITY


def bls_holds(key: G2Point, message: bytes, signature: bytes, suite: bytes) -> bool:
    try:
        point = G1Point.from_compressed_bytes(signature)  # This checks the subgroup.
    except ValueError:
        return False
    if point == G1Point.identity():
        return False
    return GT.pairing_check([-point, G1Point.hash_to_curve(message, suite)], [G2Point(), key])


def enough_signed(keys: list[G2Point], enough: int, signers: int, message: bytes, signature: bytes) -> bool:
    """Whether this is the sum of so many signatures. Key i is bit i of `signers`."""
    if signers >> len(keys) or signers.bit_count() < enough:
        return False
    key = sum((key for bit, key in enumerate(keys) if signers >> bit & 1), G2Point.identity())
    return bls_holds(key, message, signature, VOTE_SUITE)
