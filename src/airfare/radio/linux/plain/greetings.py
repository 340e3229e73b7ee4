"""How the relays on the two sides of a gap become neighbours. Nothing here does any I/O.

A greeting is a beacon that is sent by unicast. It carries a random token and echoes the other relay's last one, which
proves that its sender was alive when that token was sent. Both addresses are signed, so a recording cannot make a relay
send to anyone but the relay that wrote it, and each greeting gets at most one answer.
"""

import math
import os
from collections.abc import Collection, Sequence
from typing import Annotated

from msgspec import Meta, Struct

from airfare.protocol.ports import ALIVE_S
from airfare.radio.discovery import HEARING_S, TOKEN_BYTES, UNPROVEN_S, Self
from airfare.radio.frames import BadFrame, seal, unseal
from airfare.radio.linux.kernel import Address

MAX_GAPS = 180
PURPOSE = b"airfare greeting"
TOKEN_S = 0.1  # All greetings within this time share a token, which bounds the number of tokens.


class _Greeting(Struct, frozen=True, array_like=True):
    sender: Self
    to: bytes
    token: Annotated[bytes, Meta(max_length=TOKEN_BYTES)]
    echo: bytes
    wants_answer: bool  # The sender has no recent proof of the receiver.
    rivalry: tuple[int, ...] = ()  # the channels on which the sender's settings name the receiver as a rival


class FarRelay(Struct, frozen=True):
    says: Self
    address: Address
    token: bytes
    proven_at: float
    rivalry: tuple[int, ...] = ()  # as it says


class Greetings:
    def __init__(self, name: str, keys: Sequence[bytes]) -> None:
        self.keys = keys
        self.relays: dict[str, FarRelay] = {}  # those that have been heard both ways within `HEARING_S`
        self._name = name
        self._names: dict[bytes, str] = {}  # by each of their addresses
        self._tokens: dict[bytes, float] = {}  # ours, and when each was first sent
        self._token = b""

    def relay_at(self, address: Address) -> FarRelay | None:
        return self.relays.get(self._names.get(address.packed, ""))

    def has_sent(self, token: bytes) -> bool:
        """Within `HEARING_S`."""
        return token in self._tokens

    def alive(self, now: float) -> frozenset[str]:
        return frozenset(name for name, each in self.relays.items() if now - each.proven_at < ALIVE_S)

    def forget_silent(self, now: float) -> None:
        self._tokens = {token: at for token, at in self._tokens.items() if now - at < HEARING_S}
        self.relays = {name: each for name, each in self.relays.items() if now - each.proven_at < HEARING_S}
        self._names = {address: name for address, name in self._names.items() if name in self.relays}

    def greeting(
        self, now: float, says: Self, to: Address, echo: bytes | None = None, rivalry: tuple[int, ...] = ()
    ) -> bytes:
        if now - self._tokens.get(self._token, -math.inf) >= TOKEN_S:
            self._token = os.urandom(TOKEN_BYTES)
            self._tokens[self._token] = now
        known = self.relay_at(to)
        wants_answer = known is None or now - known.proven_at > UNPROVEN_S
        echo = echo or (known.token if known else bytes(TOKEN_BYTES))
        return seal(self.keys, PURPOSE, _Greeting(says, to.packed, self._token, echo, wants_answer, rivalry))

    def hear(self, now: float, source: Address, payload: bytes, ours: Collection[bytes]) -> bytes | None:
        """Takes our own addresses too. Returns a token that should be echoed at once, if any. Raises BadFrame."""
        greeting = unseal(self.keys, PURPOSE, payload, _Greeting)
        name = greeting.sender.name
        if source.packed not in greeting.sender.addresses or greeting.to not in ours:
            raise BadFrame("its addresses were changed on the way, as by NAT")
        if name == self._name:
            raise BadFrame("its sender has this relay's name")
        known, proven_at = self.relays.get(name), self._tokens.get(greeting.echo, -math.inf)
        if known is None and len(self.relays) >= MAX_GAPS:
            raise BadFrame(f"this relay already has {MAX_GAPS} neighbours across gaps")
        if now - proven_at >= HEARING_S:
            return greeting.token
        if known is None or proven_at >= known.proven_at:
            self.relays[name] = FarRelay(greeting.sender, source, greeting.token, proven_at, greeting.rivalry)
            self._names.update(dict.fromkeys(greeting.sender.addresses, name))
        return greeting.token if greeting.wants_answer else None
