"""Judges the homes that wait for dead neighbours, and brings those back to check that nothing was lost meanwhile."""

import math

from airfare.model.stream import NEVER_SAVED
from airfare.protocol.wire import Manifest
from airfare_lab.audit.run import Run
from airfare_lab.audit.signal import INSTANT_S
from airfare_lab.audit.streams import History
from airfare_lab.chaos.manifests import Manifests
from airfare_lab.scenario import Crash, Fault, Heal, Partition, Pause, Restart, Resume
from airfare_lab.simulator import Simulation

WAITING = "waiting"
"""Listed like a promise: the requests that wait for dead neighbours, because those may know of a later change."""
REVIVED_AFTER_S = 0.001
CATCHING_UP_S = 35.0
MOST_VOTERS = 5
JOINING_S = 5.0
"""A neighbour is a voter, if there is room for it, once its link has worked for this long."""
PROVING_S = 15.0
"""A restarted home has caught up once enough neighbours have worked for this long, which allows for a late boot."""


def may_wait(run: Run, manifests: Manifests, stream: History, begin: float, end: float) -> bool:
    """Whether docs/ledger.md lets a request wait until its home's dead neighbours are back.

    The scenario alone must allow it, or a home that names too few voters would excuse itself. So must the disks.
    """
    return _scenario_allows_it(run, stream, begin, end) and _disks_call_for_it(run, manifests, stream, begin, end)


def _scenario_allows_it(run: Run, stream: History, begin: float, end: float) -> bool:
    """Whether so many neighbours are dead that even a home with all the voters that it should have might wait."""
    air, home = run.air, stream.start.home
    links = {name: air.working[link] for name, link in air.neighbours[home].items()}
    dead = [name for name, link in links.items() if not link.always(begin, end)]
    restarts = [(t, fault) for t, fault in air.faults if isinstance(fault, Restart) and t < end]
    has_lost_a_disk = any(fault.disk != "kept" and fault.relay in (home, *links) for _, fault in restarts)
    needed = 2 if len(links) > 2 else 1
    if any(fault.relay == home and stream.opening.sent < t for t, fault in restarts):  # The dead may have its stream.
        return len(dead) >= (1 if has_lost_a_disk else needed)
    deaths = [max((t for _, t in links[name].spans() if t < end), default=0.0) for name in dead]
    live = (link for name, link in links.items() if name not in dead)
    sure_voters = sum(all(link.always(t - JOINING_S, t - INSTANT_S) for t in deaths) for link in live)
    return len(dead) >= needed and (sure_voters < needed or len(dead) >= MOST_VOTERS - 1)


def _disks_call_for_it(run: Run, manifests: Manifests, stream: History, begin: float, end: float) -> bool:
    """Whether too few are left of the voters that the disks name. The rules are worked out afresh."""
    air, home = run.air, stream.start.home
    restarts = [t for t, fault in air.faults if isinstance(fault, Restart) and fault.relay == home and t < end]
    live = _live(run, home, begin, end)
    within_reach = (manifests.at(end, relay, home) for relay in (home, *sorted(live)))
    if _has_too_few(max(within_reach, key=lambda manifest: manifest.version), live):
        return True
    unproven = (t for t in restarts if not _has_caught_up(run, manifests, home, t, end))
    return any(stream.opening.sent < t for t in unproven)  # The dead may have that stream.


def _live(run: Run, home: str, begin: float, end: float) -> set[str]:
    return {name for name, link in run.air.neighbours[home].items() if run.air.working[link].always(begin, end)}


def _has_too_few(manifest: Manifest, live: set[str]) -> bool:
    """Whether no change can be committed."""
    return any(len(live & set(voters)) < _needed(voters) for voters in _electorates(manifest))


def _has_caught_up(run: Run, manifests: Manifests, home: str, restarted_at: float, end: float) -> bool:
    """Whether the neighbours that a home had to hear after this restart have since been up together for long enough."""
    air, found = run.air, {home: manifests.at(restarted_at, home, home)}
    for name in air.neighbours[home]:
        back_at = next((max(t, restarted_at) for t, until in air.running[name].spans() if until > restarted_at), end)
        found[name] = manifests.at(back_at, name, home)
    for t in range(math.ceil(restarted_at), math.floor(end - PROVING_S)):
        live = _live(run, home, t, t + PROVING_S)
        if live == set(air.neighbours[home]) or _is_a_quorum(found[home], {name: found[name] for name in live}):
            return True
    return False


def _is_a_quorum(own: Manifest, heard: dict[str, Manifest]) -> bool:
    everything = own, *heard.values()
    newest = max(everything, key=lambda manifest: manifest.version)
    has_its_sessions = any(each.version == newest.version and not each.redirect for each in everything)
    votes = {name for name, manifest in heard.items() if manifest.version > NEVER_SAVED}
    has_voters = all(len(set(voters) - votes) < _needed(voters) for voters in _electorates(newest))
    replicas = [each for each in (newest.replicas, newest.former) if each]
    has_replicas = all(2 * len(votes & set(each)) >= len(each) for each in replicas)
    return own.version > NEVER_SAVED and has_its_sessions and has_voters and has_replicas


def _electorates(manifest: Manifest) -> list[tuple[str, ...]]:
    return [voters for voters in (manifest.voters, manifest.former_voters) if voters]


def _needed(voters: tuple[str, ...]) -> int:
    return 2 if len(voters) > 2 else 1


def is_waiting(simulation: Simulation) -> bool:
    """Whether some home that has senders has yet to catch up, has streams in doubt, or can save nothing."""
    relays = (host.relay for host in simulation.hosts.values() if host.senders and host.relay)
    return any(not relay.ready or relay.in_doubt or relay.status().missing_voters for relay in relays)


def revive(simulation: Simulation) -> None:
    """Ends every fault that is still in force, and gives the homes time to catch up."""
    faults = [event for event in simulation.scenario.events if isinstance(event, Fault)]
    latest = {"" if isinstance(fault, Partition | Heal) else fault.relay: fault for fault in faults}
    t = simulation.now + REVIVED_AFTER_S
    repairs: list[Fault] = [Heal(t)] if isinstance(latest.get(""), Partition) else []
    repairs += [Restart(t, relay) for relay, fault in latest.items() if isinstance(fault, Crash)]
    repairs += [Resume(t, relay) for relay, fault in latest.items() if isinstance(fault, Pause)]
    if repairs:
        simulation.prolong(CATCHING_UP_S)
        simulation.add(*repairs)


def ends_of_outages(run: Run, planned_end: float) -> set[float]:
    """The time just before the dead were brought back, if they were."""
    return {t - REVIVED_AFTER_S for t, _ in run.air.faults if t > planned_end + 1}
