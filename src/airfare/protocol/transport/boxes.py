"""Chooses between two boxes that answer to a neighbour's name, and remembers which one usually has it.

A box is known by a number that comes from its store and its hardware, which a clone shares. So its answers also name
its boot. A new epoch of the same box and boot is a restart of the process, and is accepted at once. Any other is
accepted if the box in use does not answer a poll. If that does answer, there are two:

    the box in use     the newcomer is the usual box, or a clone     it is any other
    carries streams    it is deferred, unless it takes the name back  it stands by for good
    carries none       it gets the name                              it gets the name only if it carries streams

A deferred box stands by until it is needed, or the other carries no stream (`duplicates.py`).

A box that has lost its name here may only have been out of reach. If it carries streams, it can *appeal*, and is then
judged as a newcomer is. It keeps its epoch, so its streams on other links run on.
"""

from collections.abc import Callable
from dataclasses import dataclass

from msgspec import DecodeError, msgpack

from airfare.protocol.clock import Alarm
from airfare.protocol.transport.constants import NEW_BOX_S, NOTICE_S, RIVAL_WAIT_S
from airfare.protocol.transport.feed import Urgency
from airfare.protocol.transport.message import Displaced, Pong, Reason
from airfare.protocol.transport.peer import Peer

UNKNOWN = 0
BOX_NUMBERS = 2**32 - 1
UNHEARD = Pong(0, 0)


@dataclass(slots=True)
class Rival:
    """An epoch of another box or boot than the one in use, which has proved itself and waits."""

    epoch: int
    proof: Pong
    last_poll: int  # that we had sent by then
    until: float


class Boxes:
    """It lasts as long as the process."""

    def __init__(
        self, box_id: int, saved: bytes | None, save: Callable[[dict[str, int]], None], boot_id: int = 0
    ) -> None:
        """`saved` encodes what `save` was last given. Raises ValueError if it is damaged."""
        self.own, self.boot, self._save = 1 + box_id % BOX_NUMBERS, boot_id, save
        try:
            self._usual = msgpack.decode(saved, type=dict[str, int]) if saved else {}  # by name
        except DecodeError as error:
            raise ValueError(f"its neighbours' boxes are damaged: {error}") from None
        self._in_use: dict[str, Pong] = {}  # the latest answer in which each has named itself
        self._contested: set[str] = set()  # the names at which the box in use has been preferred to another
        self._rivals: dict[str, Rival] = {}
        self._deferred: dict[str, int] = {}  # the epochs
        self._replaced: dict[str, int] = {}  # the epochs that may appeal

    def has_a_rival(self, peer: Peer) -> bool:
        return peer.name in self._rivals

    def may_appeal(self, peer: Peer, epoch: int) -> bool:
        return self._replaced.get(peer.name) == epoch

    def notice_for(self, peer: Peer, epoch: int) -> Displaced:
        """Returns what to tell an epoch that does not have the peer's name here."""
        in_use, is_deferred = self._in_use.get(peer.name, UNHEARD), self._deferred.get(peer.name) == epoch
        reason = Reason.STREAMS if peer.name in self._contested and not is_deferred else in_use.took_name_for
        is_free = peer.stands_by or not peer.alive
        return Displaced(epoch, is_free, reason, in_use.stake, is_deferred, self.may_appeal(peer, epoch))

    def must_wait(self, peer: Peer, epoch: int, proof: Pong, last_poll: int) -> bool:
        """Whether an epoch that has proved itself must wait, because the box in use may still be there."""
        in_use = self._in_use.get(peer.name, UNHEARD)
        is_a_restart = proof.box == UNKNOWN or (proof.box, proof.boot) == (in_use.box, in_use.boot)
        if is_a_restart or not peer.reachable or peer.stands_by:
            return False
        is_needed = in_use.took_name_for < proof.took_name_for == Reason.STREAMS
        if self._is_familiar(peer, proof.box) and (is_needed or peer.forgotten):
            return False
        rival = self._rivals.get(peer.name)
        if rival is None or rival.epoch != epoch:
            rival = self._rivals[peer.name] = Rival(epoch, proof, last_poll, peer.clock.now + RIVAL_WAIT_S)
        if peer.clock.now >= rival.until:
            return False
        _poll_twice(peer)
        return True

    def on_pong(self, peer: Peer, pong: Pong) -> None:
        """If the box in use answers a poll that is later than a rival's answer, there are two."""
        name, rival = peer.name, self._rivals.get(peer.name)
        if pong.box != UNKNOWN:
            self._in_use[name] = pong
        if rival is None or pong.number <= rival.last_poll:
            return
        is_familiar = self._is_familiar(peer, rival.proof.box)
        if not pong.stake.carries_some and (is_familiar or rival.proof.stake.carries_some):
            if peer.clock.now < rival.until:
                rival.until = peer.clock.now
                _poll_twice(peer)  # Its next answer is accepted.
            return
        peer.handshake.retire(self._rivals.pop(name).epoch)
        if self.may_appeal(peer, rival.epoch):
            del self._replaced[name]
        if is_familiar:
            self._deferred[name] = rival.epoch
        else:
            self._contested.add(name)

    def on_verified(self, peer: Peer, proof: Pong) -> None:
        """The peer still has its former epoch."""
        name, box, before = peer.name, proof.box, self._in_use.get(peer.name)
        self._in_use[name] = proof
        self._rivals.pop(name, None)
        if proof.took_name_for is Reason.STREAMS or proof.appeals:
            self._replaced.pop(name, None)
        elif peer.epoch and before and (before.box, before.boot) != (box, proof.boot):
            self._replaced[name] = peer.epoch
            self._remind_later(peer, peer.epoch, until=peer.clock.now + NEW_BOX_S)
        if box == self._usual.get(name):
            if before and before.box != box:
                self._contested.add(name)
        else:
            self._contested.discard(name)
            Alarm(peer.clock, lambda: self._adopt(peer, box)).within(NEW_BOX_S if name in self._usual else 0)

    def _remind_later(self, peer: Peer, epoch: int, until: float) -> None:
        """A box that has missed its notice may have nothing to send us, and so would never find out."""

        def remind() -> None:
            if self.may_appeal(peer, epoch) and peer.clock.now < until:
                peer.post([self.notice_for(peer, epoch)], Urgency.PROMPT)
                self._remind_later(peer, epoch, until)

        Alarm(peer.clock, remind).within(NOTICE_S)

    def _is_familiar(self, peer: Peer, box: int) -> bool:
        """Whether it is the usual box, or the one in use, or a clone of either."""
        return box in (self._usual.get(peer.name), self._in_use.get(peer.name, UNHEARD).box)

    def _adopt(self, peer: Peer, box: int) -> None:
        if self._in_use[peer.name].box == box != UNKNOWN and peer.reachable:
            self._usual[peer.name] = box
            self._save(self._usual)


def _poll_twice(peer: Peer) -> None:
    """The first poll may be too soon after the last, or be lost."""
    peer.challenge()
    Alarm(peer.clock, lambda: _poll(peer)).within(peer.retry_s)


def _poll(peer: Peer) -> None:
    peer.challenge()
