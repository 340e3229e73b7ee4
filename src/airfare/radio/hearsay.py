"""Asks a common neighbour whether a relay that we have dismissed has dismissed us too. Free of sockets and clocks.

Two faint relays stop being neighbours once each knows that the other has dismissed it. But the beacons that say so are
the very ones that are lost, and meanwhile each leaves the other airtime. A relay that hears both clearly can pass the
word on. If nobody does, the loss may be an outage and not the edge of reach, and the two stay neighbours.
"""

import math
from collections.abc import Callable, Collection, Mapping
from typing import Annotated

from msgspec import Meta, Struct

from airfare.model.stream import Name
from airfare.radio.discovery import SILENT_S, Discovery, Neighbour
from airfare.radio.frames import Frame, FrameKind, seal, unseal

ASK_GAP_S = 0.5
FRESH_S = SILENT_S  # a witness repeats only what a relay has provably said this recently
MAX_ASKED = 16  # relays in one question, so that it fits in a datagram
NONCE_BYTES = 8
PURPOSE_OF_QUESTION = b"airfare question"
PURPOSE_OF_HEARSAY = b"airfare hearsay"


class _Relays(Struct, frozen=True, array_like=True):
    """In a question, those that the asker has dismissed. In the answer, those of them that do not count the asker."""

    asker: Name
    nonce: Annotated[bytes, Meta(max_length=NONCE_BYTES)]
    names: Annotated[tuple[Name, ...], Meta(max_length=MAX_ASKED)]


class Hearsay:
    def __init__(self, relay: str, discovery: Discovery, random_bytes: Callable[[int], bytes]) -> None:
        self._relay, self._discovery, self._random_bytes = relay, discovery, random_bytes
        self._nonce: bytes | None = None  # of the question that is open
        self._due = -math.inf

    def ask(self, now: float, neighbours: Mapping[str, Neighbour], dismissed: Collection[str]) -> list[Frame]:
        """Returns a question if one is due. Its witness is drawn anew each time, as any one may be unable to tell."""
        if now < self._due:
            return []
        self._nonce = None
        clear = (each for name, each in sorted(neighbours.items()) if name not in dismissed)
        fresh = (each for each in clear if now - each.proven_at < FRESH_S) if dismissed else ()
        witnesses = [each for each in fresh for name in dismissed if each.may_hear(name)]
        if not witnesses:
            return []
        self._due, self._nonce = now + ASK_GAP_S, self._random_bytes(NONCE_BYTES)
        witness = witnesses[int.from_bytes(self._nonce) % len(witnesses)]
        names = tuple(sorted(name for name in dismissed if witness.may_hear(name))[:MAX_ASKED])
        question = seal(self._discovery.keys, PURPOSE_OF_QUESTION, _Relays(self._relay, self._nonce, names))
        return [Frame(FrameKind.QUESTION, witness.source, question)]

    def answer(self, now: float, neighbours: Mapping[str, Neighbour], asker: str, payload: bytes) -> list[Frame]:
        """Raises BadFrame."""
        question = unseal(self._discovery.keys, PURPOSE_OF_QUESTION, payload, _Relays)
        asked = (neighbours[name] for name in question.names if name in neighbours)
        names = tuple(each.says.name for each in asked if now - each.proven_at < FRESH_S and each.ignores(asker))
        if question.asker != asker or not names:
            return []
        hearsay = seal(self._discovery.keys, PURPOSE_OF_HEARSAY, _Relays(asker, question.nonce, names))
        return [Frame(FrameKind.HEARSAY, neighbours[asker].source, hearsay)]

    def take(self, payload: bytes) -> None:
        """Raises BadFrame."""
        hearsay = unseal(self._discovery.keys, PURPOSE_OF_HEARSAY, payload, _Relays)
        if hearsay.nonce == self._nonce:
            self._nonce = None
            for name in hearsay.names:
                self._discovery.on_dismissed_by(name)
