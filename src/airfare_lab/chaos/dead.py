"""Judges the homes that wait for dead neighbours, and brings those back to check that nothing was lost meanwhile."""

from airfare.model.stream import State
from airfare_lab.audit.air import Air
from airfare_lab.audit.answers import UNREMEMBERED_S, waits_unremembered
from airfare_lab.audit.run import Run
from airfare_lab.audit.signal import INSTANT_S
from airfare_lab.audit.streams import History
from airfare_lab.chaos.quorums import Quorums
from airfare_lab.scenario import Crash, Fault, Heal, Partition, Pause, Restart, Resume
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import Hazards
from airfare_lab.simulator.host import Host

WAITING = "waiting"
"""Listed like a promise: the requests that wait for dead neighbours, because those may know of a later change."""
REVIVED_AFTER_S = 0.001
CATCHING_UP_S = 35.0


def may_wait(run: Run, hazards: Hazards, stream: History, begin: float, end: float) -> bool:
    """Whether docs/ledger.md lets a stream's request wait until its home's dead neighbours are back.

    A start whose name may be in use waits for every panel, and for the neighbours that a restarted home misses.
    Any start waits while the only live neighbours are new ones.
    """
    home, opening = stream.start.home, stream.opening
    if opening.answered > end and Quorums(run.air, home, hazards.backups).has_only_strangers(begin, end):
        return True
    if opening.answered > end and not hazards.habits.new_names:
        panels = Quorums(run.air, home, hazards.backups)
        has_run_long = run.air.running[home].always(end - UNREMEMBERED_S, end) and opening.sent < end - UNREMEMBERED_S
        awaits_strangers = waits_unremembered(run, home).at(begin) and not has_run_long
        if panels.may_wait(begin, end) or panels.may_need_a_neighbour(end) or awaits_strangers:
            return True
    saves = [each.acknowledged for each in stream.exchanges if each.acknowledged < end]
    return Quorums(run.air, home, hazards.backups, saves, new_name_at=opening.sent).may_wait(begin, end)


def is_waiting(simulation: Simulation) -> bool:
    """Whether some home that has senders cannot list all their streams, or may be unable to save a change."""
    scenario, now = simulation.scenario, simulation.now
    air = Air(scenario, [(event.t, event) for event in scenario.events if isinstance(event, Fault)])
    return any(
        not _lists_its_streams(host) or Quorums(air, host.name, backups=True).may_wait(now - INSTANT_S, now)
        for host in simulation.hosts.values()
        if host.senders and host.relay
    )


def _lists_its_streams(host: Host) -> bool:
    sessions = host.relay.sessions() if host.relay else None
    grants = (sender.follower.grant for sender in host.senders.values())
    admitted = {grant.stream for grant in grants if grant and grant.state is not State.STOPPED}
    return sessions is not None and admitted <= {session.stream.name for session in sessions}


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
