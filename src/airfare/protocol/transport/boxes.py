"""Remembers which box usually has each neighbour's name, so that a stray box of that name does not displace it.

A box is known by a number that comes from its store and its hardware. The same number with a new epoch is a restart,
and is accepted at once. Another is accepted only if the box in use does not answer, as after its disk was replaced.
"""

from collections.abc import Callable
from typing import NamedTuple

from msgspec import DecodeError, msgpack

from airfare.protocol.clock import Alarm
from airfare.protocol.transport.constants import NEW_BOX_S, RIVAL_WAIT_S
from airfare.protocol.transport.peer import Peer

UNKNOWN = 0
BOX_NUMBERS = 2**32 - 1


class Rival(NamedTuple):
    """An epoch of another box than the usual one, which has proved itself and waits."""

    epoch: int
    last_poll: int  # that we had sent by then
    until: float


class Boxes:
    """It lasts as long as the process."""

    def __init__(self, box_id: int, saved: bytes | None, save: Callable[[dict[str, int]], None]) -> None:
        """`saved` encodes what `save` was last given. Raises ValueError if it is damaged."""
        self.own, self._save = 1 + box_id % BOX_NUMBERS, save
        try:
            self._usual = msgpack.decode(saved, type=dict[str, int]) if saved else {}  # by name
        except DecodeError as error:
            raise ValueError(f"its neighbours' boxes are damaged: {error}") from None
        self._in_use: dict[str, int] = {}
        self._contested: set[str] = set()  # the names at which the box in use has been preferred to another
        self._rivals: dict[str, Rival] = {}

    def is_preferred(self, peer: Peer) -> bool:
        """Whether the box in use keeps this name against a stray one, which must then not try to take it back."""
        return peer.name in self._contested

    def must_wait(self, peer: Peer, epoch: int, box: int, last_poll: int) -> bool:
        """Whether an epoch that has proved itself must wait, because the box in use may still be there."""
        is_known = box in (UNKNOWN, self._usual.get(peer.name), self._in_use.get(peer.name))
        if is_known or not peer.reachable or peer.stands_by:
            return False
        rival = self._rivals.get(peer.name)
        if rival is None or rival.epoch != epoch:
            rival = self._rivals[peer.name] = Rival(epoch, last_poll, peer.clock.now + RIVAL_WAIT_S)
        if peer.clock.now >= rival.until:
            return False
        peer.challenge()
        Alarm(peer.clock, lambda: _poll(peer)).within(peer.retry_s)  # in case that poll was too soon, or is lost
        return True

    def on_pong(self, peer: Peer, number: int) -> None:
        """If the box in use answers a poll that is later than a rival's answer, there are two, and the rival loses."""
        if peer.name in self._rivals and number > self._rivals[peer.name].last_poll:
            peer.handshake.retire(self._rivals.pop(peer.name).epoch)
            self._contested.add(peer.name)

    def on_verified(self, peer: Peer, box: int) -> None:
        name, before = peer.name, self._in_use.get(peer.name)
        self._in_use[name] = box
        self._rivals.pop(name, None)
        if box == self._usual.get(name):
            if before not in (None, box):
                self._contested.add(name)
        elif name not in self._usual:
            self._adopt(peer, box)
        else:
            self._contested.discard(name)
            Alarm(peer.clock, lambda: self._adopt(peer, box)).within(NEW_BOX_S)

    def _adopt(self, peer: Peer, box: int) -> None:
        if self._in_use[peer.name] == box != UNKNOWN and peer.reachable:
            self._usual[peer.name] = box
            self._save(self._usual)


def _poll(peer: Peer) -> None:
    peer.challenge()
