"""A simulation in this process, which a caller can step through, inspect and add faults to."""

from collections.abc import Callable, Iterable, Mapping

from msgspec.structs import replace

from airfare.model.stream import Grant
from airfare.protocol.relay import Relay
from airfare.radio.script import Steps
from airfare_lab import air, record
from airfare_lab.scenario import Event, Heal, Hearing, Link, Partition, RelayFault, Scenario
from airfare_lab.simulator.agenda import Action
from airfare_lab.simulator.disk import Image
from airfare_lab.simulator.hazards import NO_HAZARDS, Hazards, SlowProcessor
from airfare_lab.simulator.host import RequestWatcher, Watcher
from airfare_lab.simulator.shard import Shard, merge


class Simulation:
    """
    >>> simulation = Simulation(scenario)
    >>> simulation.run_until(10)
    >>> simulation.grant("s1").kbps, simulation.relay("b").status()
    >>> simulation.add(Crash(10, "b"))
    >>> lines = simulation.finish()  # the record of simulation.scenario
    """

    def __init__(
        self, scenario: Scenario, hazards: Hazards = NO_HAZARDS, make_relay: Callable[..., Relay] = Relay
    ) -> None:
        self.scenario = scenario
        """The scenario, including the events and capacity limits that have been added."""
        self.hazards = hazards
        """The hazards, including the slow processors that have been added."""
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

    def watch(self, watcher: Watcher, request_watcher: RequestWatcher | None = None) -> None:
        for host in self.hosts.values():
            host.watcher, host.request_watcher = watcher, request_watcher

    def at(self, t: float, action: Action) -> None:
        """Calls `action` when the simulation gets there."""
        next(iter(self.hosts.values())).at(t, action)

    def back_up(self, relays: Iterable[str]) -> dict[str, Image]:
        """Returns a copy of each relay's disk, for `restore`."""
        disks = {name: self.hosts[name].disk.saved for name in relays}
        return {name: Image(saved, saved.id) for name, saved in disks.items()}

    def restore(self, disks: Mapping[str, Mapping[str, bytes]], *, is_noticed: bool = False) -> None:
        """Puts these disks into relays that are switched off. A disk may be another relay's backup, or empty.

        By default each is like an image of the whole device, so its relay cannot notice that it is a restored copy.
        """
        for name, saved in disks.items():
            self.hosts[name].disk.restore(self.now, saved, is_noticed)

    def trust_disk(self, relay: str) -> None:
        """Has the relay's next restart be with `--trust-disk`."""
        self.hosts[relay].trusts_its_disk_once = True

    def hide(self, relay: str, neighbours: Iterable[str]) -> None:
        """After each restart, the relay's radio omits these neighbours, as a real one omits any that is off."""
        self.hosts[relay].hidden_at_restarts = frozenset(neighbours)

    def discover(self, relay: str, but: Iterable[str] = ()) -> None:
        """Has the relay's radio list all its neighbours but these, until its next restart."""
        self.hosts[relay].discover(frozenset(but))

    def limit(self, a: str, b: str, begin: float, end: float, mbps: float) -> None:
        """Limits a link's capacity to at most `mbps` during a future interval."""
        assert self.now < begin < end
        links = (
            _limited(link, begin, end, mbps) if {link.a, link.b} == {a, b} else link for link in self.scenario.links
        )
        self.scenario = replace(self.scenario, links=tuple(links))
        self._amend_air()

    def slow_down(self, slow: SlowProcessor) -> None:
        """Adds a slow processor that begins in the future."""
        assert self.now < slow.begin
        self.hazards = replace(self.hazards, processors=(*self.hazards.processors, slow))
        self.hosts[slow.relay].slow_down(slow)

    def prolong(self, by_s: float) -> None:
        """Makes the run longer. Hearing that lasted to the old end lasts to the new one."""
        end = self.scenario.duration_s
        hears = tuple(_prolonged(hearing, end, by_s) for hearing in self.scenario.hears)
        self.scenario = replace(self.scenario, duration_s=end + by_s, hears=hears)

    def add(self, *events: Event) -> None:
        """Adds events, for now or later. A fault for now happens before this returns."""
        first = len(self._events)
        self._events += events
        self.scenario = replace(self.scenario, events=tuple(sorted(self._events, key=lambda event: event.t)))
        if any(isinstance(event, RelayFault | Partition | Heal) for event in events):
            self._amend_air()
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

    def _amend_air(self) -> None:
        for name, script in air.scripts(self.scenario).items():
            self.hosts[name].follow(script)


def _prolonged(hearing: Hearing, end: float, by_s: float) -> Hearing:
    if hearing.spans is None:
        return hearing
    return replace(hearing, spans=tuple((since, until + by_s * (until >= end)) for since, until in hearing.spans))


def _limited(link: Link, begin: float, end: float, mbps: float) -> Link:
    before = Steps(link.mbps)
    times = sorted({0.0, *before.changes, begin, end})
    return replace(link, mbps=tuple((t, min(before.at(t), mbps) if begin <= t < end else before.at(t)) for t in times))
