"""Tells which neighbour has sent a datagram of release 1.0.0, which names its sender only by the name's hash.

That is usually the owner of the tag. But a neighbour with a random tag goes back to its hash when it is rolled back,
and its namesake may own that. So we poll all that have the hash. One that answers in its verified epoch is still
running as before, and so is not the sender.
"""

from collections.abc import Container, Iterable

from airfare.protocol.transport.datagram import Dropped
from airfare.protocol.transport.peer import Peer

MAX_EPOCHS = 256


def with_hash(peers: Iterable[Peer], tag: int) -> list[Peer]:
    """Returns the neighbours in range that have left this tag, their names' hash, for a random one."""
    return [peer for peer in peers if peer.hashed_tag == tag != peer.tag and peer.channels]


class Nameless:
    def __init__(self, older: Container[str]) -> None:
        """`older` has the neighbours that are known to run 1.0.0."""
        self._older = older
        self._polls_before: dict[int, int] = {}  # by epoch: our last poll before we first heard it

    def sender(self, epoch: int, owner: Peer | None, others: list[Peer], last_poll: int) -> Peer | None:
        """Raises Dropped until it is clear. A wrong guess would store one home's ledger under another's name."""
        before = self._polls_before.setdefault(epoch, last_poll)
        if len(self._polls_before) > MAX_EPOCHS:
            del self._polls_before[next(iter(self._polls_before))]
        heard = [peer for peer in (owner, *others) if peer and peer.channels]
        suspects = [peer for peer in heard if peer.handshake.last_answered <= before]
        if suspects in ([], [owner]):
            return owner
        if not any(peer.alive for peer in suspects):
            if len(suspects) == 1:
                return suspects[0]
            if owner and owner in suspects and (not owner.epoch or owner.name in self._older):
                return owner
        for peer in suspects:
            peer.handshake.on_possible_restart()
            peer.check_if_quiet()
            peer.challenge()
        raise Dropped("unverified")
