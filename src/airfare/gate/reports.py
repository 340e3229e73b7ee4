"""What the gate tells its relay."""

import math
import time
from collections import defaultdict
from collections.abc import Iterator

from airfare.gate.numbers import Direction
from airfare.gate.records import ACTIVE_KBPS
from airfare.gate.tree import HEADERS, Household, Link, Tree
from airfare.model.gate import FULL, GateLink, GateReport, LinkLoad, Need
from airfare.model.room import STREAM_SHARES
from airfare.radio.linux.shaping.pace import PACE_HEADERS

FADE = 0.9  # of the limit that was last reported


def report_of(tree: Tree, trouble: str, *, observes: bool = False) -> GateReport:
    over_plan = sum(map(_is_over_its_plan, tree.busy)) if observes else 0
    return GateReport(
        len(tree.busy),
        links=tuple(_link(each) for each in tree.links if each.is_in_use),
        trouble=trouble,
        full_stations=dict(_full_stations(tree)),
        observes=observes,
        over_plan=over_plan,
        strays={key[0]: each.link for key, each in tree.found.items()},
        needs={} if observes else _needs(tree),
    )


def limits_of(tree: Tree) -> dict[Link, float]:
    """What streams may be admitted against."""
    now = time.monotonic()
    return {link: link.groups[0].capacity.streams_kbps(now) for link in tree.links if link.is_in_use}


def is_urgent(old: dict[Link, float], new: dict[Link, float]) -> bool:
    return any(link not in old or kbps < FADE * old[link] for link, kbps in new.items())


def _needs(tree: Tree) -> dict[str, Need]:
    """A call that is starved still offers its whole rate. It is as steady as a stream, and so counts as one."""
    kbps, weights = defaultdict[Link, float](float), defaultdict[Link, float](float)
    for household in tree.busy:
        share, link = household.shares[Direction.DOWN], household.link
        if (is_calling := share.calls_kbps >= ACTIVE_KBPS) or share.cannot_wait:
            kbps[link] += max(share.use_kbps * share.cannot_wait, share.calls_kbps)
            weights[link] += household.listed.weight * (STREAM_SHARES if is_calling else 1)
    needs = {}
    for link in (each for each in reversed(tree.links) if each in kbps):
        needs[link.hop.name] = Need(round(kbps[link] / PACE_HEADERS), weights[link])
        if link.parent:
            kbps[link.parent] += kbps[link]
            weights[link.parent] += weights[link]
    return needs


def _full_stations(tree: Tree) -> Iterator[tuple[str, int]]:
    for station in tree.stations:
        if station.household.shares[0].use_kbps >= FULL * (kbps := station.capacities[0].kbps):
            yield station.household.listed.prefixes[0], round(kbps / PACE_HEADERS)


def _is_over_its_plan(household: Household) -> bool:
    plans_kbps = household.listed.ceiling_kbps, household.listed.upload_ceiling_kbps
    return any(kbps and each.use_kbps > HEADERS * kbps for each, kbps in zip(household.shares, plans_kbps, strict=True))


def _link(link: Link) -> GateLink:
    down, up = (
        LinkLoad(
            _payload_kbps(group.capacity_kbps),
            group.capacity_kbps < group.capacity.stated_kbps,
            round((group.load.kbps + group.all_streams_kbps) / PACE_HEADERS),
            float(f"{group.price:.3g}"),
            group.busy,
            _payload_kbps(group.capacity.stated_kbps),
            round(meter.kbps / PACE_HEADERS),
            None if meter.delay_s is None else round(1000 * meter.delay_s, 1),
            round(meter.queued_s),
            meter.fades,
            _payload_kbps(meter.least_kbps),
            _payload_kbps(group.capacity.streams_kbps(time.monotonic())),
            group.full_steps > 0,
            group.far_kbps < group.capacity.kbps,
        )
        for group, meter in zip(link.groups, link.meters, strict=True)
    )
    return GateLink(
        link.hop.name,
        link.parent.hop.name if link.parent else None,
        down,
        up,
        round(link.panel.loss, 3),
        link.hop.is_stated,
    )


def _payload_kbps(frames_kbps: float) -> int | None:
    return round(frames_kbps / PACE_HEADERS) if frames_kbps < math.inf else None
