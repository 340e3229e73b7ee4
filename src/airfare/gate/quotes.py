"""What the relays on a household's path charge, as a ceiling on its share. Nothing here does any I/O.

The gate deals out its own links in turns. It cannot do that for a group of links that other gates and relays send
into as well. So it tells those relays what each busy household uses, and holds each to the rate that suits their price.
"""

import math
from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from airfare.gate.learning import WITNESS_S
from airfare.gate.nodes import Household
from airfare.gate.prices import Curves
from airfare.gate.shares import ACKNOWLEDGING, BUSY_KBPS, Group, Share
from airfare.gate.tree import Tree
from airfare.model.quotes import ANY_KBPS, Demand, Draw, PathPrice, Quote
from airfare.radio.linux.shaping.pace import PACE_HEADERS

ASK_S, ASK_S_PER_HOUSEHOLD = 0.15, 0.0005  # between questions to the relay, whichever is longer
LASTS_S = 2.0  # A household has no ceiling once its quote is this old.
GROWING_S = 3.0  # for a first quote to come back over seven slow hops
LEAST_KBPS = 64  # of a ceiling, so that connections stay open
LEAST_SHARE = 0.25  # of an equal share, at any price
STEP = 1.04  # A ceiling follows only changes above this, which spares most classes a change at most answers.
RISEN = 1.5  # A path whose figures rise by this factor has come out of a fade.
LEFTOVER_S = 2.0  # A dead relay's kernel can keep its pace for this long after the relay has been missed.
YIELDING_S = 12.0  # for a new download to come down to its ceiling
HELD = 0.9  # A download that uses this much of its ceiling is slowed when that falls.
LEAST_ELASTICITY = 0.25  # of a ceiling against the price, as above the top of a film's curve
# On shared air the two curves are moved apart by these factors. A player uses only a part of the rate at which its
# segments arrive, and a download there cannot make way packet by packet, as it does in a queue with turns.
FETCHING = 1.8
DOWNLOAD = 0.3
LEAST_PART = 0.1  # of a film's ceiling, for a download's


class Quotes:
    def __init__(self, tree: Tree) -> None:
        self._tree = tree
        self._quotes: dict[Household, tuple[float, Quote]] = {}  # each with when it came
        self._asked_at: dict[Household, float] = {}  # since when each has been asked about
        self._freed_at: dict[Household, float] = {}  # when each one's path last lost a relay's pace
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
        wanted = self._tree.busy.union(resting)
        self._freed_at = {each: at for each, at in self._freed_at.items() if now < at + LASTS_S}
        self._asked_at = {each: at for each, at in self._asked_at.items() if each in wanted}
        return sorted(wanted, key=lambda each: each.number)

    def demand(self, now: float, household: Household) -> Demand:
        """It names no rates while its quote is still growing hop by hop, since relays size their steps by that."""
        asked_at, quote = self._asked_at.setdefault(household, now), self._quotes.get(household, (now, Quote()))[1]
        if not quote.is_whole and now < asked_at + GROWING_S:
            return Demand(household.witness.address.packed, Draw(), Draw())
        least_kbps = max(BUSY_KBPS, ACKNOWLEDGING * max(share.use_kbps for share in household.shares))
        down, up = (_draw(each, self._tree.curves, is_busy=each.use_kbps >= least_kbps) for each in household.shares)
        return Demand(household.witness.address.packed, down, up)

    def hear(self, now: float, households: Sequence[Household], quotes: Sequence[Quote]) -> list[tuple[str, ...]]:
        """Returns the households for which `is_priced` has changed."""
        changed, freed = [], {}
        for household, quote in zip(households, quotes, strict=True):
            if _has_lost_a_pace(old := self._quotes.get(household, (now, quote))[1], quote):
                self._freed_at[household] = now
                if old.is_whole:
                    freed[household] = -math.inf if quote.is_whole else now + LEFTOVER_S
            self._quotes[household], prefixes = (now, quote), household.listed.prefixes
            self._hold(household, quote)
            if (quote.is_whole and quote.down.shares_air) != (prefixes in self._priced):
                self._priced ^= {prefixes}
                changed.append(prefixes)
        if freed:
            self._forget_learned(freed)
        return changed

    def _forget_learned(self, freed: Mapping[Household, float]) -> None:
        """What the gate has learned from pings may have been a relay's pace, which has now risen or is gone.

        It was not, on a link that also carries a busy household whose path is unchanged.
        """
        unchanged = (self._tree.busy & self._quotes.keys()) - self._freed_at.keys()
        kept = {group for each in unchanged for group in _groups_of(each)}
        for household, deaf_until in freed.items():
            for group in _groups_of(household) - kept:
                group.capacity.forget(deaf_until)

    def _hold(self, household: Household, quote: Quote) -> None:
        for share, path in zip(household.shares, (quote.down, quote.up), strict=True):
            share.quoted, (film_kbps, download_kbps) = path, _ceilings_kbps(self._tree.curves, path)
            if path.price:  # A sudden step would leave the air idle until the price had followed.
                download_kbps = film_kbps * (download_kbps / film_kbps) ** _yielded(share)
            film_kbps, download_kbps = (max(each, LEAST_SHARE * path.equal_kbps) for each in (film_kbps, download_kbps))
            share.quoted_kbps = _followed(share.quoted_kbps, share.weight * film_kbps)
            share.quoted_download_kbps = _followed(share.quoted_download_kbps, share.weight * download_kbps)
        if self._tree.households.get(household.listed.prefixes) is household:
            self._tree.write_household(household)


def _ceilings_kbps(curves: Curves, path: PathPrice) -> tuple[float, float]:
    """For a film and for a download, with a weight of 1. Above the top of its curve, a film's rises more slowly."""
    film_kbps, download_kbps = curves.film_kbps(path.price), curves.download_kbps(path.price)
    if not (curves.favours_films and path.shares_air):
        return film_kbps, download_kbps
    film_kbps = max(FETCHING * min(film_kbps, math.sqrt(film_kbps * curves.top_kbps)), DOWNLOAD * download_kbps)
    return film_kbps, max(DOWNLOAD * download_kbps, LEAST_PART * film_kbps)


def _yielding_prices(curves: Curves, path: PathPrice, kbps: float) -> tuple[float, float]:
    """Those at which the two ceilings are this rate."""
    if not (curves.favours_films and path.shares_air):
        return curves.film_price(kbps), curves.download_price(kbps)

    def film_price(ceiling_kbps: float) -> float:
        return curves.film_price(max(ceiling_kbps / FETCHING, (ceiling_kbps / FETCHING) ** 2 / curves.top_kbps))

    download_price = curves.download_price(kbps / DOWNLOAD)
    return max(film_price(kbps), download_price), max(download_price, film_price(kbps / LEAST_PART))


def _yielded(share: Share) -> float:
    """How far it has gone from a film's ceiling to a download's."""
    return min(share.download_s / YIELDING_S, 1)


def _needed_fall(share: Share, curves: Curves) -> float:
    """The part by which the price must fall in each second to make up for a download's descent.

    Relays follow a load only slowly, so without this notice the air would idle until the descent was over.
    """
    path, yielded = share.quoted, _yielded(share)
    if not (path.price and 0 < yielded < 1 and share.latest_kbps > HELD * share.quoted_download_kbps):
        return 0
    film_kbps, download_kbps = _ceilings_kbps(curves, path)
    cheaper_film_kbps, cheaper_download_kbps = _ceilings_kbps(curves, replace(path, price=path.price / math.e))
    elasticity = (1 - yielded) * math.log(cheaper_film_kbps / film_kbps)
    elasticity += yielded * math.log(cheaper_download_kbps / download_kbps)
    return max(math.log(film_kbps / download_kbps), 0) / YIELDING_S / max(elasticity, LEAST_ELASTICITY)


def _has_lost_a_pace(old: Quote, new: Quote) -> bool:
    """Whether a relay on the path has gone, or its link has come out of a fade."""
    return old.is_whole > new.is_whole or RISEN * new.down.airtime < old.down.airtime


def _groups_of(household: Household) -> set[Group]:
    return {group for share in household.shares for group in share.group.path}


def _followed(old_kbps: float, payload_kbps: float) -> float:
    kbps = max(PACE_HEADERS * payload_kbps, LEAST_KBPS)
    return old_kbps if kbps / STEP <= old_kbps <= kbps * STEP else kbps


def _draw(share: Share, curves: Curves, *, is_busy: bool) -> Draw:
    """One that uses less than its price allows counts as if it paid the price at which it would begin to yield."""
    path = share.quoted
    kbps = (share.use_kbps + share.latest_kbps) / 2 / PACE_HEADERS
    if kbps < 1:
        return Draw()
    film_price, download_price = _yielding_prices(
        curves, path, max(kbps, share.latest_kbps / PACE_HEADERS) / share.weight
    )
    yields_at = film_price * (download_price / film_price) ** _yielded(share)
    slope = math.ceil(kbps * path.airtime / max(path.price, yields_at))
    falling = min(round(kbps * _needed_fall(share, curves)), ANY_KBPS)
    can_yield = share.quoted_download_kbps > STEP**2 * LEAST_SHARE * share.weight * PACE_HEADERS * path.equal_kbps
    weight, is_download = share.weight * is_busy, share.is_download and can_yield
    return Draw(round(kbps), min(slope, ANY_KBPS), weight, is_download, falling, is_busy and share.cannot_wait)
