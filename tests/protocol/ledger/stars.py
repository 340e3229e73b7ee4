"""A home, h, in the middle of a star. It prefers x, y and z as its replicas, and its streams go to d."""

from msgspec.structs import replace

from airfare.protocol.relay import Relay
from airfare_lab.scenario import Cap, Crash, Restart, Stop
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import link, mesh, start

ABANDON_AFTER_S = 40
SERVES_WITHIN_S = ABANDON_AFTER_S + 15
"""Of its restart, for any home that has a live neighbour."""
MBPS = {"x": 90, "y": 80, "z": 70, "v": 60, "w": 50, "d": 20}
STARTS = start(1, "hd", "capped", "news"), start(1, "hd", "stopped", "news")
CHANGED = {"capped": 1000}


def changes(t):
    return Cap(t, "capped", 1000), Stop(t, "stopped")


def crash(t, relays):
    return [Crash(t, relay) for relay in relays]


def restart(t, relays, disk="kept"):
    return [Restart(t, relay, disk) for relay in relays]


def star(neighbours, *events, duration_s=60):
    return mesh([link(f"h{name}", MBPS[name]) for name in neighbours], *events, duration_s=duration_s)


class Rooftop(Relay):
    """Its radio, like a real one, knows no link to a neighbour that has been off since it started."""

    undiscovered = frozenset()

    def __init__(self, name, **options):
        super().__init__(name, **options, abandon_after_s=ABANDON_AFTER_S)

    def survey(self, now, survey):
        self.whole_survey = survey
        links = {name: link for name, link in survey.links.items() if name not in self.undiscovered}
        hears = frozenset(heard for heard in survey.hears if heard[0] not in self.undiscovered)
        super().survey(now, replace(survey, links=links, hears=hears))


def play(scenario, undiscovered="", **options):
    """From its restart, h does not find the neighbours that are `undiscovered`, until `discover` is called."""

    class Each(Rooftop):
        def __init__(self, name, trust_disk, **options):
            if name == "h" and not trust_disk:
                self.undiscovered = frozenset(undiscovered)
            super().__init__(name, trust_disk=trust_disk, **options)

    return Simulation(scenario, make_relay=Each, **options)


def discover(simulation):
    host = simulation.hosts["h"]
    host.relay.undiscovered = frozenset()
    host.relay.survey(host.clock, host.relay.whole_survey)
    host._poll(host.relay)


def listing(simulation, t):
    """The caps of h's live streams at that time, or None if it does not answer."""
    simulation.run_until(t)
    sessions = simulation.relay("h").sessions()
    return None if sessions is None else {each.stream.name: each.cap for each in sessions if not each.grant.state.final}


def replicas(simulation, t):
    simulation.run_until(t)
    return "".join(simulation.relay("h").status().replicas)


def lose_senders(simulation, *streams):
    """They go away without a word, as a computer does that has lost its power."""
    for stream in streams:
        simulation.hosts["h"].senders.pop(stream).lose()
