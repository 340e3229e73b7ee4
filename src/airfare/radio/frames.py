"""What radios send to each other across one hop, and how they sign what is their own."""

import hashlib
import hmac
from collections.abc import Sequence
from enum import IntEnum
from typing import TypeVar

import msgspec
from msgspec import Struct

TAG_BYTES = 16
HEADER_BYTES = 1 + 8 + 40  # a frame's kind, UDP and IPv6
NETWORK_CONTROL = 48  # the DSCP of routing daemons, which Wi-Fi and bridged radios send first

_Body = TypeVar("_Body", bound=Struct)


class FrameKind(IntEnum):
    BEACON = 0
    CONTROL = 1  # the relay's own datagrams, which it signs itself
    PROBE = 2
    RECEIPT = 3
    QUESTION = 4
    HEARSAY = 5
    GREETING = 6  # a beacon that crosses plain routers
    REPORT = 7  # of the streams' packets that its sender has sent to its receiver
    PRICES = 8  # of airtime, for households


class Frame(Struct, frozen=True):
    kind: FrameKind
    to: bytes | None  # a neighbour's link-local address, or None for everyone in reach
    payload: bytes
    dscp: int = NETWORK_CONTROL


class BadFrame(Exception):
    """The message says what is wrong with it."""


def seal(keys: Sequence[bytes], purpose: bytes, body: Struct) -> bytes:
    encoded = msgspec.msgpack.encode(body)
    return _tag(keys[0], purpose, encoded) + encoded


def unseal(keys: Sequence[bytes], purpose: bytes, payload: bytes, kind: type[_Body]) -> _Body:
    tag, encoded = payload[:TAG_BYTES], payload[TAG_BYTES:]
    if not any(hmac.compare_digest(tag, _tag(key, purpose, encoded)) for key in keys):
        raise BadFrame("it is not signed with the mesh key")
    try:
        return msgspec.msgpack.decode(encoded, type=kind)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise BadFrame("it is malformed") from error


def _tag(key: bytes, purpose: bytes, encoded: bytes) -> bytes:
    return hashlib.blake2b(encoded, key=key, digest_size=TAG_BYTES, person=purpose).digest()
