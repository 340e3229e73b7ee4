"""Holds: a flow's claim on a link's air, drawn from a budget that every rival has had the chance to see.

A raise of the budget is written on the boards of both ends, and then each end reads all its neighbours. Of two links
that conflict, the one written last is sure to see the other, so no two can both take the same air.
"""

from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import TYPE_CHECKING

from airfare.protocol.atlas import Atlas
from airfare.protocol.peers import Peer
from airfare.protocol.wire import Budget, Kind, link_of

if TYPE_CHECKING:
    from airfare.protocol.flow import Flow

MAX_ROUNDS = 8  # under way on one link


@dataclass(eq=False, slots=True)
class Round:
    number: int
    kbps: int  # the least that has been announced since it began
    asked: bool = False  # our own read has begun
    read: bool = False


class OwnLink:
    """A link that we guard."""

    def __init__(self, atlas: Atlas, peer: Peer, numbers: Iterator[int], on_echoed: Callable[[], None]) -> None:
        self.atlas, self.peer, self._numbers, self._on_echoed = atlas, peer, numbers, on_echoed
        self.id = link_of(atlas.tag, peer.tag)
        self.flows: dict[int, Flow] = {}  # by slot
        self.price = 0.0  # utility per Mbps
        self.overloaded_at: float | None = None
        self.budget = 0
        self.echoed = 0  # the part of the budget that may be used
        self.informed = False  # a round has ended, so its rivals are known
        self._number = 0
        self._rounds: deque[Round] = deque()
        atlas.publish(Budget(self.id, 0, 0))
        atlas.board.invite(peer, True)

    @property
    def works(self) -> bool:
        return self.peer.linked and self.peer.link is not None and self.peer.link.channel == self.atlas.channel

    @property
    def held(self) -> float:
        return sum(flow.terms.kbps(flow.hold) for flow in self.flows.values())

    def announce(self, kbps: int) -> None:
        self.echoed = min(self.echoed, kbps)
        for earlier in self._rounds:
            earlier.kbps = min(earlier.kbps, kbps)
        covered = self._rounds[-1].kbps if self._rounds else self.echoed if self.informed else -1
        if kbps > covered and self.works:
            # Rivals must learn whom the receiver hears along with the budget.
            if len(self._rounds) >= MAX_ROUNDS or self.peer.tag not in self.atlas.hearing:
                return
            self._number = next(self._numbers)
            self._rounds.append(Round(self._number, kbps))
        self.budget = kbps
        self.atlas.publish(Budget(self.id, kbps, self._number))

    def distrust(self) -> None:
        """The receiver may have stopped showing the budget."""
        self.echoed, self.informed = 0, False
        self._rounds.clear()

    def advance(self) -> None:
        if not self._rounds:
            return
        stored = self.atlas.stored_round(self.peer)
        if fresh := [round_ for round_ in self._rounds if round_.number <= stored and not round_.asked]:
            self._read(fresh)
        echoed = self.atlas.echoed_round(self.peer)
        while self._rounds and self._rounds[0].read and self._rounds[0].number <= echoed:
            self.echoed, self.informed = self._rounds.popleft().kbps, True
            self._on_echoed()

    def _read(self, rounds: list[Round]) -> None:
        def done() -> None:
            for round_ in rounds:
                round_.read = True
            self.advance()

        for round_ in rounds:
            round_.asked = True
        self.atlas.board.read(done)

    def close(self) -> None:
        self._rounds.clear()
        self.atlas.board.invite(self.peer, False)
        self.atlas.withdraw([(Kind.PRICES, self.id, 0), (Kind.BUDGET, self.id, 0)])
