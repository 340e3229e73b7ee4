"""Judges the homes that wait for dead neighbours, and brings those back to check that nothing was lost meanwhile."""

from airfare_lab.audit.run import Run
from airfare_lab.audit.signal import INSTANT_S
from airfare_lab.audit.streams import Exchange, History
from airfare_lab.scenario import Crash, Fault, Heal, Partition, Pause, Restart, Resume
from airfare_lab.simulator import Simulation

WAITING = "waiting"
"""Listed like a promise: the requests that wait for dead neighbours, because those may know of a later change."""
REVIVED_AFTER_S = 0.001
CATCHING_UP_S = 35.0
MOST_VOTERS = 5
JOINING_S = 5.0
"""A neighbour is a voter, if there is room for it, once its link has worked for this long."""


def may_wait(run: Run, stream: History, exchange: Exchange, begin: float, end: float) -> bool:
    """Whether docs/ledger.md lets a request wait until its home's dead neighbours are back."""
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
