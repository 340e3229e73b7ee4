"""Lets a relay read its replicas while its radio is still looking for neighbours, if that is much work.

One that has lost its disk fetches its ledger. One with a long ledger fetches what it lacks. Its neighbours also learn
of its restart, and so have let go of its old flows by the time that it needs their attention.

A survey from that time may lack a rival or a replica, so nothing may be decided on it. The ledger sees every link as
down, and so only reads. No other role hears anything, and the relay starts afresh at its first whole survey.
"""

from msgspec.structs import replace

from airfare.protocol.ledger import Ledger
from airfare.protocol.ports import Survey
from airfare.protocol.transport.feed import Change, Urgency
from airfare.protocol.transport.lane import Lane
from airfare.protocol.transport.message import Pulse, Stake, Topic
from airfare.protocol.transport.peer import Peer, TransportListener
from airfare.protocol.transport.peers import Peers


class Preview(TransportListener):
    def __init__(self, peers: Peers, ledger: Ledger) -> None:
        """The `peers` must be new, since each keeps the listener that it was made with."""
        self._peers, self._ledger, peers.listener = peers, ledger, self

    def survey(self, survey: Survey) -> None:
        for name, link in sorted(survey.links.items()):
            if (name, link.channel) in survey.hears and not (peer := self._peers.peer_named(name)).link:
                peer.link = replace(link, kbps=0)
                peer.set_channels(frozenset([link.channel]))
                peer.challenge()

    def on_verified(self, peer: Peer) -> None:
        self._ledger.on_verified(peer)

    def on_changes(self, peer: Peer, lane: Lane, changes: list[Change]) -> None:
        if lane.topic is Topic.COPY:
            self._ledger.on_changes(peer)

    def is_waiting_for(self, peer: Peer) -> bool:
        return True

    def stake(self) -> Stake:
        return Stake()

    def stream_sources(self) -> set[Peer | None]:
        return set()

    def pulse_for(self, peer: Peer) -> tuple[Pulse, Urgency]:
        raise AssertionError("it has no streams")

    def _ignore(self, *_: object, **__: object) -> None:
        pass

    on_pulse = on_restart = on_reachability_changed = on_late = on_readability = on_standing_by = _ignore
