"""A home's part in deals: it makes its streams' claims, and works out the layers of each cluster that is whole."""

import math
from collections import Counter
from collections.abc import Callable

from airfare.model.ladder import Kbps, utilities
from airfare.model.stream import Stream, Version
from airfare.protocol.clock import Alarm, Clock
from airfare.protocol.constants import CLAIM_BONUS, MAX_STAKES, SEARCH_GAP_S
from airfare.protocol.deals.knapsack import search
from airfare.protocol.deals.register import Cluster, Register
from airfare.protocol.letters.peers import Peers
from airfare.protocol.wire import Claim, Stake


class Deal:
    """It is worked out a little at a time, so that no cut has to wait for it."""

    def __init__(self, clock: Clock, cluster: Cluster, on_done: Callable[[], None]) -> None:
        self.cluster, self._on_done = cluster, on_done
        self.layers: dict[int, int] = {}
        self._search = search([cluster[stream] for stream in sorted(cluster)])
        self.alarm = Alarm(clock, self._work)
        self.alarm.within(SEARCH_GAP_S)

    def _work(self) -> None:
        try:
            next(self._search)
            self.alarm.within(SEARCH_GAP_S)
        except StopIteration as done:
            self.layers = done.value
            self._on_done()


class Dealer:
    def __init__(self, peers: Peers, carried: Callable[[], set[int]]) -> None:
        self._clock = peers.clock
        self.register = Register(peers, carried, self.review)
        self.claimants: dict[Claimant, Claim] = {}
        self._deals: list[Deal] = []

    def review(self) -> None:
        ours = [claim for claim in self.claimants.values() if claim.stakes]
        clusters = [each for each in self.register.clusters if any(each.get(claim.stream) == claim for claim in ours)]
        whole = [cluster for cluster in clusters if _whole(cluster)]
        for deal in [deal for deal in self._deals if deal.cluster not in whole]:
            deal.alarm.cancel()
            self._deals.remove(deal)
        begun = [deal.cluster for deal in self._deals]
        self._deals += [Deal(self._clock, cluster, self._hand_out) for cluster in whole if cluster not in begun]
        self._hand_out()

    def _hand_out(self) -> None:
        for claimant, claim in self.claimants.items():
            deals = [deal for deal in self._deals if deal.cluster.get(claim.stream) == claim]
            claimant.receive(deals[0].layers.get(claim.stream, 1) if deals else 1)


class Claimant:
    """One stream, on one path. `wake` rings when what it is `dealt` changes."""

    def __init__(self, dealer: Dealer, tag: int, stream: Stream, versions: Callable[[], Version], wake: Alarm) -> None:
        self._dealer, self._tag, self._stream, self._versions, self._wake = dealer, tag, stream, versions, wake
        self._claim: Claim | None = None  # the latest
        self.dealt = 1

    def claim(self, stakes: tuple[Stake, ...] | None, want: int, held: int) -> None:
        """One that is as it was before a disturbance stands again, for the cluster still has it."""
        if stakes is None:
            self.withdraw()
            return
        if not (stakes and 1 < want <= MAX_STAKES - len(stakes)):
            stakes, want = (), 0
        if not self._claim or (len(self._claim.layers), self._claim.stakes) != (want, stakes):
            self._claim = Claim(self._tag, self._versions(), _layers(self._stream, held)[:want], stakes)
        if self._dealer.claimants.get(self) is not self._claim:
            self._dealer.claimants[self], self.dealt = self._claim, 1
            self._dealer.register.file([self._claim])

    def withdraw(self) -> None:
        self._dealer.claimants.pop(self, None)
        self.dealt = 1

    def receive(self, layers: int) -> None:
        if layers != self.dealt:
            self.dealt = layers
            self._wake.within(0)


def _layers(stream: Stream, held: int) -> tuple[tuple[Kbps, float], ...]:
    """What is held counts a little more, so that no layers change hands for next to nothing."""
    rates, values = [kbps for kbps, _ in stream.ladder], utilities(stream.ladder, stream.weight)
    values = [value + CLAIM_BONUS * min(value, values[max(held, 1) - 1]) for value in values]
    return tuple((kbps - rates[0], _short(value)) for kbps, value in zip(rates, values, strict=True))


def _short(value: float) -> float:
    """To 13 bits, so that the rest of it deflates."""
    fraction, exponent = math.frexp(value)
    return math.ldexp(round(fraction * 2**13), exponent - 13)


def _whole(cluster: Cluster) -> bool:
    """Does every group have the claims of all its members, and of no others?"""
    rolls: Counter[tuple[int, int]] = Counter()
    for claim in cluster.values():
        for stake in claim.stakes:
            rolls[stake.key] += claim.stream
    return all(roll == total for (_, roll), total in rolls.items())
