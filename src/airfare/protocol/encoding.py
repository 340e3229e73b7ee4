"""The plain values that every message is made of, the identifiers of relays and links, and their encoding.

Identifiers are hashes of names, and are so long that nothing needs to look for a clash. docs/protocol.md has the odds.
"""

from hashlib import blake2b
from typing import Annotated, TypeAlias

from msgspec import Meta, Struct, msgpack

MAX_SERIAL = 2**53

Count: TypeAlias = Annotated[int, Meta(ge=0)]
Serial: TypeAlias = Annotated[int, Meta(ge=0, lt=MAX_SERIAL)]
"""A count with an upper bound, so that its reader can add to it without overflow."""
Key: TypeAlias = tuple[int, int, int]
"""An entry's key: its kind, its subject (a relay, a link, or 0 for none) and its slot."""
LinkId: TypeAlias = int
"""The tag of a link's guard followed by that of its receiver. It is too long to be sent."""

TAG_BITS = 64
TAG_MASK = (1 << TAG_BITS) - 1
SUFFIX_BITS = TAG_BITS - 32  # The first 32 bits of a tag are its prefix, by which every release names a relay.
LINK_BYTES = 2 * TAG_BITS // 8


class Value(Struct, frozen=True, array_like=True, gc=False):
    pass


def tag_of(name: str) -> int:
    """Returns the number that stands for a relay."""
    prefix = int.from_bytes(blake2b(name.encode(), digest_size=4).digest()) or 1
    suffix = int.from_bytes(blake2b(name.encode(), digest_size=SUFFIX_BITS // 8, person=b"suffix").digest())
    return prefix << SUFFIX_BITS | suffix


def prefix_of(tag: int) -> int:
    return tag >> SUFFIX_BITS


def link_of(guard: int, receiver: int) -> LinkId:
    return guard << TAG_BITS | receiver


def ends_of(link: int) -> tuple[int, int]:
    return link >> TAG_BITS, link & TAG_MASK


encode = msgpack.Encoder().encode
