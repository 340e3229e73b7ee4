"""Rebuilds each steward's books from the relays' own state, in the simulator, and reports what stays different.

A steward's figures are derived from its members' flows and readings, and are kept up to date event by event. One that
is forgotten stays wrong for good. Books also differ while mail is on its way, so only a lasting difference counts.

`python -m verify.stale_books FIRST_SEED RUNS` checks runs of `airfare chaos`.
"""

import math
import multiprocessing
import os
import sys
from collections.abc import Iterator
from typing import Any

from airfare.protocol.allocation.books import NOTHING
from airfare.protocol.flows.flow import Flow
from airfare.protocol.zones.steward import Steward
from airfare.protocol.zones.zones import Zones
from airfare_lab.chaos import stage
from airfare_lab.simulator import Simulation

LASTING_S = 16.0  # longer than a steward keeps the seats of a silent member


def stale_facts(simulation: Simulation) -> dict[str, float]:
    """Plays a simulation to its end. Returns each difference that has lasted, and when it was first seen."""
    since: dict[str, float] = {}
    lasting: dict[str, float] = {}
    while simulation.now + 1 < simulation.scenario.duration_s:
        simulation.run_until(simulation.now + 1)
        relays = {
            name: host.relay._roles.zones for name, host in simulation.hosts.items() if host.running and host.relay
        }
        since = {each: since.get(each, simulation.now) for each in _differences(relays)}
        lasting |= {each: t for each, t in since.items() if simulation.now >= t + LASTING_S}
    return lasting


def _differences(relays: dict[str, Zones]) -> Iterator[str]:
    for name, zones in relays.items():
        for flow in zones.transit._flows:
            if flow.own_block.obstacle or min(flow.own_cut, flow.own_thinning) < len(flow.terms.rates):
                yield f"guard {name} holds back {flow.terms.name}"
            elif flow.forwarded is not None:
                yield f"relay {name} thins {flow.terms.name}"
        for steward in zones._stewards.values():
            for what in (*_of_paths(steward, relays), *_of_links(steward, relays), *_of_sums(steward)):
                yield f"steward {name} {what}"


def _of_paths(steward: Steward, relays: dict[str, Zones]) -> Iterator[str]:
    for record in steward._books._records.values():
        members = [entry.member for entry in record.entries.values()]
        for member in members:
            if member.is_present and member.card.name not in relays:
                yield f"believes the claims of {member.card.name}, which is not running"
        if not all(each.has_ended or (each.is_present and each.card.name in relays) for each in members):
            continue  # The claims of a silent member stand on purpose.
        flows: list[Flow] = [
            flow
            for name in {each.card.name for each in members} & relays.keys()
            for flow in relays[name].transit._flows
            if flow.terms == record.terms
        ]
        name = f"path {record.terms.path_id} of {record.terms.name}"
        for path in filter(None, (record.led, record.leftovers)):
            if not flows:
                yield f"keeps {name}, which no member has"
                continue
            if path.held > max(path.reserved, *[flow.promise.layers for flow in flows]):
                yield f"holds {path.held} layers for {name}, which is promised fewer"
            if not min(flow.layers for flow in flows) <= path.sending <= max(flow.layers for flow in flows):
                yield f"takes {name} to send {path.sending} layers"
            if path.standing > max(flow.wish.standing for flow in flows):
                yield f"takes {name} for {path.standing.name}"


def _of_links(steward: Steward, relays: dict[str, Zones]) -> Iterator[str]:
    for link in steward._links:
        facts = link.facts
        if steward._links.reading_of(link) and facts.guard in relays:
            peer = relays[facts.guard].transit.peers.linked_to(facts.receiver)
            kbps = peer.link.kbps if peer and peer.link and peer.link.channel == steward._zone.channel else 0
            if (counted := facts.kbps * facts.is_up) != kbps:
                yield f"takes {facts.guard}-{facts.receiver} for {counted} kbps"


def _of_sums(steward: Steward) -> Iterator[str]:
    zone = steward._allocator._zone
    for link in zone.links.values():
        streams = {path.stream for path in link.paths}
        if not _add_up([stream.counted.get(link, NOTHING) for stream in streams], link.sums):
            yield f"has the wrong sums for {link.facts.guard}-{link.facts.receiver}: {link.sums}"
    for group in zone.groups:
        if not _add_up([link.air for link in group.links], group.load):
            yield f"has the wrong load for a group: {group.load}"


def _add_up(parts: list[Any], whole: tuple[float, ...]) -> bool:
    totals = map(sum, zip(NOTHING, *parts, strict=True))
    return all(math.isclose(total, figure, abs_tol=1e-6) for total, figure in zip(totals, whole, strict=True))


def _check_seed(seed: int) -> tuple[int, dict[str, float]]:
    return seed, stale_facts(stage(seed))


def main(first_seed: int, runs: int) -> bool:
    has_failed = False
    with multiprocessing.Pool(len(os.sched_getaffinity(0))) as pool:
        for seed, found in pool.imap(_check_seed, range(first_seed, first_seed + runs)):
            for what, t in found.items():
                print(f"seed {seed}, from {t:.0f} s: {what}", flush=True)
            has_failed |= bool(found)
    return has_failed


if __name__ == "__main__":
    sys.exit(main(*map(int, sys.argv[1:])))
