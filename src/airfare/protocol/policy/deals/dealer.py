"""A home's part in deals: it makes its streams' claims, and works out their clusters' layers."""

import math
from collections import Counter
from collections.abc import Callable, Generator, Sequence

from airfare.model.ladder import Kbps, utilities
from airfare.model.stream import Stream, Version
from airfare.protocol.clock import Alarm, Clock
from airfare.protocol.constants import CLAIM_BONUS, PATIENCE_S, SEARCH_GAP_S
from airfare.protocol.policy.deals.beam import choose
from airfare.protocol.policy.deals.knapsack import Knapsack
from airfare.protocol.policy.deals.polish import polish
from airfare.protocol.policy.deals.register import Cluster, Register
from airfare.protocol.transport.peers import Peers
from airfare.protocol.wire import ROLLS, Claim, Stake, fits


def search(claims: Sequence[Claim]) -> Generator[None, None, dict[int, int]]:
    """Gives each stream's number of layers. It yields after every few milliseconds of work."""
    knapsack = Knapsack(claims)
    chosen = yield from polish(knapsack, (yield from choose(knapsack)))
    return {claim.stream: step + 1 for claim, step in zip(claims, chosen, strict=True)}


class Deal:
    """It is worked out a little at a time, so that no cut has to wait for it."""

    def __init__(self, clock: Clock, cluster: Cluster) -> None:
        self.cluster = cluster
        self.claimants: dict[Claimant, Claim] = {}  # that wait for it
        self._search = search([cluster[stream] for stream in sorted(cluster)])
        self._alarm = Alarm(clock, self._work)
        self._alarm.within(SEARCH_GAP_S)

    def _work(self) -> None:
        try:
            if self.claimants:
                next(self._search)
                self._alarm.within(SEARCH_GAP_S)
        except StopIteration as done:
            lacking = _lacking(self.cluster)
            for claimant, claim in self.claimants.items():
                known = lacking.isdisjoint(stake.key for stake in claim.stakes)
                claimant.receive(done.value[claim.stream] if known else 1)


class Dealer:
    """A cluster is dealt once it is whole. Of one that is too long or too large for that, the nearest part will do."""

    def __init__(self, peers: Peers, carried: Callable[[], set[int]]) -> None:
        self._clock = peers.clock
        self.register = Register(peers, carried, self._review)
        self.claimants: dict[Claimant, Claim] = {}
        self._alarm = Alarm(self._clock, self._review)

    def _review(self) -> None:
        for cluster in self.register.clusters:
            ours = {each: claim for each, claim in self.claimants.items() if cluster.get(claim.stream) == claim}
            if any(claim.stakes and not (each.deal and each.deal.cluster == cluster) for each, claim in ours.items()):
                self._consider(cluster, ours)

    def _consider(self, cluster: Cluster, ours: dict["Claimant", Claim]) -> None:
        now = self._clock.now
        for claimant in ours:
            claimant.due = min(claimant.due, now + PATIENCE_S)
        due = min(claimant.due for claimant in ours)
        if now < due and _lacking(cluster):
            self._alarm.by(due)
            return
        deal = Deal(self._clock, cluster)
        for claimant, claim in ours.items():
            claimant.leave_deal()
            claimant.deal, deal.claimants[claimant] = deal, claim


class Claimant:
    """One stream, on one path. `wake` rings when what it is `dealt` changes."""

    def __init__(self, dealer: Dealer, tag: int, stream: Stream, versions: Callable[[], Version], wake: Alarm) -> None:
        self._dealer, self._tag, self._stream, self._versions, self._wake = dealer, tag, stream, versions, wake
        self._claim: Claim | None = None  # the latest
        self.deal: Deal | None = None  # the latest; until it is worked out, the one before it stands
        self.due = math.inf  # for the next, however much is known by then
        self.dealt = 1

    def claim(self, stakes: tuple[Stake, ...] | None, want: int, held: int) -> None:
        """One that is as it was before a disturbance stands again, for the cluster still has it."""
        if stakes is None:
            self.withdraw()
            return
        if not (stakes and want > 1 and fits(want, stakes)):
            stakes, want = (), 0
        if not self._claim or (len(self._claim.layers), self._claim.stakes) != (want, stakes):
            self._claim = Claim(self._tag, self._versions(), _layers(self._stream, held)[:want], stakes)
        if self._dealer.claimants.get(self) is not self._claim:
            self.withdraw()
            self._dealer.claimants[self] = self._claim
            self._dealer.register.file([self._claim])

    def withdraw(self) -> None:
        self._dealer.claimants.pop(self, None)
        self.leave_deal()
        self.dealt = 1

    def leave_deal(self) -> None:
        if self.deal:
            del self.deal.claimants[self]
        self.deal, self.due = None, math.inf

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


def _lacking(cluster: Cluster) -> set[tuple[int, int]]:
    """The groups that do not have the claims of all their members, and of no others."""
    rolls: Counter[tuple[int, int]] = Counter()
    for claim in cluster.values():
        for stake in claim.stakes:
            rolls[stake.key] += claim.stream
    return {(group, roll) for (group, roll), total in rolls.items() if roll != total % ROLLS}
