"""A simulation in this process, to step through, look into and meddle with."""

from msgspec.structs import replace

from airfare.lab import air, record
from airfare.lab.scenario import Event, Heal, Partition, RelayFault, Scenario
from airfare.lab.simulator.hazards import NO_HAZARDS, Hazards
from airfare.lab.simulator.host import Watcher
from airfare.lab.simulator.shard import Shard, merge
from airfare.model.stream import Grant
from airfare.protocol.relay import Relay


class Simulation:
    """
    >>> simulation = Simulation(scenario)
    >>> simulation.run_until(10)
    >>> simulation.grant("s1").kbps, simulation.relay("b").status()
    >>> simulation.add(Crash(10, "b"))
    >>> lines = simulation.finish()  # the record of simulation.scenario
    """

    def __init__(self, scenario: Scenario, hazards: Hazards = NO_HAZARDS, make_relay: type[Relay] = Relay) -> None:
        self.scenario = scenario
        """With the events that have been added."""
        self._events = list(scenario.events)  # in the order that they were added, which numbers them until the end
        everyone = [site.id for site in scenario.relays]
        self._shard = Shard(scenario, hazards, air.scripts(scenario), [everyone], 0, make_relay)
        self.hosts = self._shard.hosts

    @property
    def now(self) -> float:
        return self._shard.agenda.now

    def run_until(self, t: float) -> None:
        assert t >= self.now
        self._shard.run_until(t)

    def relay(self, name: str) -> Relay:
        relay = self.hosts[name].relay
        assert relay is not None, f"{name} is not up"
        return relay

    def grant(self, stream: str) -> Grant | None:
        """What the stream's sender is applying."""
        senders = (host.senders[stream] for host in self.hosts.values() if stream in host.senders)
        return next((sender.follower.grant for sender in senders), None)

    def watch(self, watcher: Watcher) -> None:
        for host in self.hosts.values():
            host.watcher = watcher

    def add(self, *events: Event) -> None:
        """Adds events, for now or later. A fault for now happens before this returns."""
        first = len(self._events)
        self._events += events
        self.scenario = replace(self.scenario, events=tuple(sorted(self._events, key=lambda event: event.t)))
        moves_routes = self.scenario.reroute_s is not None and any(isinstance(each, RelayFault) for each in events)
        if moves_routes or any(isinstance(event, Partition | Heal) for event in events):
            for name, script in air.scripts(self.scenario).items():
                self.hosts[name].follow(script)
        for index, event in enumerate(events, first):
            assert event.t >= self.now
            if isinstance(event, RelayFault) and event.t == self.now:
                self.hosts[event.relay].play(index, event)
            else:
                self._shard.schedule(index, event)

    def finish(self) -> list[record.Line]:
        """Runs to the scenario's end, and returns the record."""
        self.run_until(self.scenario.duration_s)
        return record.renumbered(merge(self._events, self._shard.finish(), self.now), self._events)
