"""What each way of sharing would give, and which relays and upgrades would gain most."""

from collections import Counter, defaultdict
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from itertools import accumulate

import numpy as np

from airfare_lab.generate.radio import Array
from airfare_lab.plan.evening import Activity, Evening
from airfare_lab.plan.sharing import Optimum, Outcome, Sharing
from airfare_lab.solvers import solver_threads

LISTED = 10  # upgrades, and relays besides the gateways
CANDIDATES = 3  # for each place in the list of upgrades
LEAST_GAIN = 0.005  # points of quality; a smaller gain would be printed as 0
ENOUGH_SEEN = 0.9  # No more relays are advised once they see this share of the congestion.
REGROUPINGS = 2
HUBS = 3  # relays besides the gateways, in the forecast for a few


@dataclass(frozen=True)
class Upgrade:
    link: int
    viewers: float  # who cross it at a time
    gain: float  # in the mean quality of all viewers, from doubling this link's capacity after those before it


@dataclass(frozen=True)
class Forecast:
    evening: Evening
    unshaped: Outcome
    shaped: Outcome
    gateways_alone: Outcome
    with_hubs: Outcome  # the first few of `relays`
    airfare: Outcome  # with a relay on every roof
    upgraded: Outcome  # with all of `upgrades`
    upgrades: list[Upgrade]
    gateways: dict[str, float]  # each with the share of the links' congestion that it sees
    relays: dict[str, float]  # the roofs that should follow them, each with the share that is seen by then
    uplink_share: float  # of all congestion


def forecast(evening: Evening, cores: int = 1) -> Forecast:
    evening, optimum = _solve(evening)
    sharing = Sharing(evening)
    with solver_threads(cores) as pool:
        upgrades = _best_upgrades(evening, optimum, pool)
    gateways, relays = _first_relays(evening, _congestion(evening, optimum))
    gateways_alone = sharing.partly_priced(evening.as_seen_by(gateways))
    return Forecast(
        evening,
        sharing.unshaped(),
        sharing.shaped(),
        gateways_alone,
        sharing.partly_priced(evening.as_seen_by([*gateways, *[*relays][:HUBS]])) if relays else gateways_alone,
        sharing.priced(optimum.prices),
        _under_airfare(_doubled(evening, [upgrade.link for upgrade in upgrades])),
        upgrades,
        gateways,
        relays,
        optimum.uplink_share,
    )


def _solve(evening: Evening) -> tuple[Evening, Optimum]:
    """Each solution shows which links are busy, and so which further groups may be full."""
    for _ in range(REGROUPINGS):
        evening = evening.regrouped(Sharing(evening).optimum().users_kbps)
    return evening, Sharing(evening).optimum()


def _under_airfare(evening: Evening) -> Outcome:
    evening, optimum = _solve(evening)
    return Sharing(evening).priced(optimum.prices)


def _doubled(evening: Evening, links: Sequence[int]) -> Evening:
    kbps = evening.kbps.copy()
    kbps[:, list(links)] *= 2
    return replace(evening, kbps=kbps)


def _congestion(evening: Evening, optimum: Optimum) -> Array:
    """Each link's price times its traffic. That is also what a small rise in its capacity would gain."""
    return evening.mean_by_link((optimum.link_prices * evening.kbps).ravel() * (evening.crossings @ optimum.users_kbps))


def _best_upgrades(evening: Evening, optimum: Optimum, pool: ThreadPoolExecutor) -> list[Upgrade]:
    """Upgrades one link after another. Prices name the candidates, and each of them is solved again.

    An upgrade that gains nothing is kept if a later one does, as when two slow links are in a row.
    """
    viewers = evening.mean_by_link(np.diff(evening.crossings[:, evening.those_who(Activity.WATCHES)].indptr))
    upgrades: list[Upgrade] = []
    while len(upgrades) < LISTED:
        congestion = _congestion(evening, optimum)
        congestion[[upgrade.link for upgrade in upgrades]] = 0
        links = [link for link in np.argsort(-congestion, kind="stable")[:CANDIDATES].tolist() if congestion[link] > 0]
        if not links:
            break
        trials = [_doubled(evening, [link]) for link in links]
        optima = list(pool.map(lambda trial: Sharing(trial).optimum(), trials))
        best = int(np.argmax([each.quality for each in optima]))
        upgrades.append(Upgrade(links[best], viewers[links[best]], optima[best].quality - optimum.quality))
        evening, optimum = trials[best], optima[best]
    while upgrades and upgrades[-1].gain < LEAST_GAIN:
        upgrades.pop()
    return upgrades


def _first_relays(evening: Evening, congestion: Array) -> tuple[dict[str, float], dict[str, float]]:
    """Ranks the roofs by the congestion that only a relay there could see.

    A relay takes all the plain routers behind one of its links for one link. That is exact for as long as the same
    viewers stay together. So a link's congestion belongs to the last roof before it at which some viewers part.
    """
    passing = Counter(roof for route in evening.routes for roof in route)
    owners: dict[int, str] = {}
    for route in dict.fromkeys(evening.routes):
        owner = route[0]
        for hop, link in enumerate(evening.air.hops(route)):
            if passing[route[hop + 1]] < passing[route[hop]]:
                owner = route[hop]
            owners[link] = owner
    shares: dict[str, float] = defaultdict(float)
    total = congestion.sum() or 1
    for link, owner in owners.items():
        shares[owner] += congestion[link] / total
    gateways = {roof: shares.pop(roof, 0) for roof in sorted({route[0] for route in evening.routes})}
    ranked = sorted(filter(shares.get, shares), key=lambda roof: -shares[roof])[:LISTED]
    seen = list(accumulate((shares[roof] for roof in ranked), initial=sum(gateways.values())))
    return gateways, {roof: seen[rank + 1] for rank, roof in enumerate(ranked) if seen[rank] < ENOUGH_SEEN}
