"""What the relays on a household's path charge, as a ceiling on its share. Nothing here does any I/O.

The gate deals out its own links in turns. It cannot do that for a group of links that other gates and relays send
into as well. So it tells those relays what each busy household uses, and holds each to the rate that suits their price.
"""

import math
from collections.abc import Sequence

from airfare.gate.learning import WITNESS_S
from airfare.gate.nodes import Household
from airfare.gate.prices import Curves
from airfare.gate.shares import BUSY_KBPS, Share
from airfare.gate.tree import Tree
from airfare.model.quotes import ANY_KBPS, Demand, Draw, Quote
from airfare.radio.linux.shaping.pace import PACE_HEADERS

ASK_S, ASK_S_PER_HOUSEHOLD = 0.15, 0.0005  # between questions to the relay, whichever is longer
LASTS_S = 2.0  # A household has no ceiling once its quote is this old.
LEAST_KBPS = 64  # of a ceiling, so that connections stay open
STEP = 1.04  # A ceiling follows only changes above this, which spares most classes a change at most answers.
ACKNOWLEDGING = 0.1  # A direction with less than this share of the other's rate has no claim to an equal share.
FETCHING = 1.8  # A player uses only a part of the rate at which its segments arrive.
DOWNLOAD = 0.3  # of what its curve gives it. It cannot make way packet by packet, as it does at the gate's own links


class Quotes:
    def __init__(self, tree: Tree) -> None:
        self._tree = tree
        self._quotes: dict[Household, tuple[float, Quote]] = {}  # each with when it came
        self._priced: set[tuple[str, ...]] = set()

    def is_priced(self, prefixes: tuple[str, ...]) -> bool:
        """Whether relays have last been seen to price all of a household's path, on air that they share.

        A delay there is no queue of one link, so the gate should learn nothing from it.
        """
        return prefixes in self._priced

    def wanted(self, now: float) -> list[Household]:
        """Those that have lately been busy. It frees all others, and those whose quotes have lapsed."""
        households = self._tree.households
        self._priced &= households.keys()
        for household, (at, _) in list(self._quotes.items()):
            if now > at + LASTS_S or households.get(household.listed.prefixes) is not household:
                del self._quotes[household]
                self._hold(household, Quote())
        resting = (each for each in self._quotes if now < each.busy_at + WITNESS_S)
        return list(self._tree.busy.union(resting))

    def demand(self, household: Household) -> Demand:
        least_kbps = max(BUSY_KBPS, ACKNOWLEDGING * max(share.use_kbps for share in household.shares))
        down, up = (_draw(each, self._tree.curves, is_busy=each.use_kbps >= least_kbps) for each in household.shares)
        return Demand(household.witness.address.packed, down, up)

    def hear(self, now: float, households: Sequence[Household], quotes: Sequence[Quote]) -> list[tuple[str, ...]]:
        """Returns the households for which `is_priced` has changed."""
        changed = []
        for household, quote in zip(households, quotes, strict=True):
            self._quotes[household], prefixes = (now, quote), household.listed.prefixes
            self._hold(household, quote)
            if (quote.is_whole and quote.shares_air) != (prefixes in self._priced):
                self._priced ^= {prefixes}
                changed.append(prefixes)
        return changed

    def _hold(self, household: Household, quote: Quote) -> None:
        curves = self._tree.curves
        for_films, for_downloads = _factors(curves)
        for share, path in zip(household.shares, (quote.down, quote.up), strict=True):
            share.quoted = path
            film_kbps, download_kbps = curves.film_kbps(path.price), curves.download_kbps(path.price)
            share.quoted_kbps = _followed(share.quoted_kbps, share.weight * for_films * film_kbps)
            share.quoted_download_kbps = _followed(
                share.quoted_download_kbps, share.weight * for_downloads * download_kbps
            )
        if self._tree.households.get(household.listed.prefixes) is household:
            self._tree.write_household(household)


def _factors(curves: Curves) -> tuple[float, float]:
    return (FETCHING, DOWNLOAD) if curves.favours_films else (1, 1)


def _followed(old_kbps: float, payload_kbps: float) -> float:
    kbps = max(PACE_HEADERS * payload_kbps, LEAST_KBPS)
    return old_kbps if kbps / STEP <= old_kbps <= kbps * STEP else kbps


def _draw(share: Share, curves: Curves, *, is_busy: bool) -> Draw:
    """One that uses less than its price allows counts as if it paid the price at which it would begin to yield."""
    path = share.quoted
    kbps = share.use_kbps / PACE_HEADERS
    if kbps < 1:
        return Draw()
    own_kbps, (for_films, for_downloads) = kbps / share.weight, _factors(curves)
    if share.is_download:
        yields_at = curves.download_price(own_kbps / for_downloads)
    else:
        yields_at = curves.film_price(own_kbps / for_films)
    slope = math.ceil(kbps * path.airtime / max(path.price, yields_at))
    return Draw(round(kbps), min(slope, ANY_KBPS), share.weight * is_busy, share.is_download)
