"""Splits outlooks and claims into pages, because on a crowded channel a stream's stakes do not fit in one datagram.

Each page is a separate entry, and says whether more follow. Pages can arrive in any order.
"""

from collections.abc import Iterator, Mapping, Sequence
from itertools import takewhile

from msgspec.structs import replace

from airfare.protocol.constants import MAX_PAGES, STAKES_PER_PAGE
from airfare.protocol.wire import Claim, Entry, Filed, Forecast, Key, Kind, Outlook, Stake


def outlook_pages(slot: int, serial: int, outlook: Outlook | None) -> list[Forecast]:
    if not (outlook and outlook.stakes):
        return [Forecast(slot, serial, outlook)]
    pages = _split(outlook.stakes)
    return [Forecast(slot, serial, Outlook(outlook.reach, stakes), page, more) for page, stakes, more in pages]


def read_outlook(entries: Mapping[Key, Entry], slot: int, serial: int) -> Outlook | None:
    """Joins the pages of an outlook. Its stakes are None while a page is missing."""
    reach = 0
    stakes: list[Stake] = []
    for page in range(MAX_PAGES):
        forecast = entries.get((Kind.FORECAST, page, slot))
        outlook = forecast.outlook if isinstance(forecast, Forecast) and forecast.serial == serial else None
        if not (isinstance(forecast, Forecast) and outlook):
            break
        reach = reach or outlook.reach
        if outlook.stakes is None:
            break
        stakes += outlook.stakes
        if not forecast.more:
            return Outlook(reach, distinct(stakes))
    return Outlook(reach, None) if reach else None


def outlook_keys(entries: Mapping[Key, Entry], slot: int) -> list[Key]:
    """Returns the keys of all the pages that have been written for a slot."""
    return list(takewhile(entries.__contains__, [(Kind.FORECAST, page, slot) for page in range(MAX_PAGES)]))


def claim_pages(slot: int, claim: Claim) -> list[Filed]:
    if len(claim.stakes) <= STAKES_PER_PAGE:
        return [Filed(slot, claim)]
    return [Filed(slot, replace(claim, stakes=stakes), page, more) for page, stakes, more in _split(claim.stakes)]


def read_claim(entries: Mapping[Key, Entry], slot: int) -> Claim | None:
    """Joins the pages of a claim. Returns None until all the pages of one version have arrived."""
    first = entries.get((Kind.FILED, 0, slot))
    if not isinstance(first, Filed):
        return None
    claim, stakes = first.claim, list[Stake]()
    if not (first.more and claim.stakes):
        return claim
    for page in range(MAX_PAGES):
        filed = entries.get((Kind.FILED, page, slot))
        if not isinstance(filed, Filed) or filed.claim.stream != claim.stream or filed.claim.version != claim.version:
            break
        stakes += filed.claim.stakes
        if not filed.more:
            return replace(claim, stakes=distinct(stakes))
    return None


def distinct(stakes: Sequence[Stake]) -> tuple[Stake, ...]:
    """Returns one stake per group, as all hops in a group report the same. Of too many, the tightest are kept."""
    by_group = {stake.group: stake for stake in stakes}
    return tuple(sorted(by_group.values(), key=lambda stake: (stake.kbps, stake.group))[: MAX_PAGES * STAKES_PER_PAGE])


def _split(stakes: tuple[Stake, ...]) -> Iterator[tuple[int, tuple[Stake, ...], bool]]:
    """Yields each page's number, its stakes, and whether more pages follow."""
    for page, first in enumerate(range(0, len(stakes), STAKES_PER_PAGE)):
        end = first + STAKES_PER_PAGE
        yield page, stakes[first:end], end < len(stakes)
