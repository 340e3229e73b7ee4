"""Watches a simulation, and injects faults at the worst moments."""

import math
from collections.abc import Callable
from functools import partial
from itertools import pairwise
from random import Random

from airfare.model.stream import Grant, Result, State
from airfare.protocol.ports import Answer, Output, Thin, Write
from airfare_lab import record
from airfare_lab.chaos.blows import INSTANT_S, Blows
from airfare_lab.chaos.timetable import Span
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.host import Host

LONGEST_SYNC_S = 0.05


def _is_ok(_: Host, output: Output) -> bool:
    return isinstance(output, Answer) and output.reply.result is Result.OK


def _grants(state: State, _: Host, output: Output) -> bool:
    return isinstance(output, Grant) and output.state is state


def _brings_back(host: Host, output: Output) -> bool:
    """Whether it tells a preempted stream that it may run again."""
    if not (isinstance(output, Grant) and output.state is State.ACTIVE and output.stream in host.senders):
        return False
    last = host.senders[output.stream].follower.grant
    return last is not None and last.state is State.PREEMPTED


def _saves_a_change(host: Host, output: Output) -> bool:
    """Whether a home writes to its disk while one of its senders waits for an answer."""
    return isinstance(output, Write) and _has_unanswered_changes(host)


def _has_unanswered_changes(host: Host) -> bool:
    sent = {line.event for line in host.lines if isinstance(line, record.Request)}
    return bool(sent - {line.event for line in host.lines if isinstance(line, record.Reply)})


Cue = Callable[[Host, Output], bool]
Strike = Callable[[Host], None]


class Saboteur:
    """Arms each fault at a random time, and injects it at its cue: a matching output that is about to take effect."""

    def __init__(self, simulation: Simulation, blows: Blows, rng: Random) -> None:
        self._simulation, self._rng = simulation, rng
        self._relays = list(simulation.hosts)
        self._blows = blows
        self._armed: list[tuple[Cue, Strike]] = []
        self._wrote_at = dict.fromkeys(self._relays, -math.inf)
        simulation.watch(self._watch)

    def plan_act(self, act: Span, repair_at: float) -> None:
        """Plans an act. Faults that outlast it end at `repair_at`; if that is infinite, some replicas also die."""
        rng, simulation = self._rng, self._simulation
        simulation.at(act[0], partial(self._blows.begin_act, act[1], repair_at))
        for _ in range(rng.choice([1, 2, 4, 8])):
            simulation.at(rng.uniform(*act), partial(self._arm, self._faults))
        for _ in range(rng.choice([0, 0, 1, 3])):
            simulation.at(rng.uniform(*act), partial(self._arm, self._squeezes))
        if rng.random() < 0.3:  # this cue is rare, so it is armed from the act's beginning
            simulation.at(act[0], partial(self._arm, lambda: [(_saves_a_change, self._lose_a_write_and_then_a_disk)]))
        if repair_at == math.inf:
            simulation.at(rng.uniform(*act), partial(self._arm, lambda: [(_is_ok, self._kill_replicas)]))
        simulation.at(act[1], self._armed.clear)

    def _arm(self, strikes: Callable[[], list[tuple[Cue, Strike]]]) -> None:
        self._armed.append(self._rng.choice(strikes()))

    def _faults(self) -> list[tuple[Cue, Strike]]:
        rng, after, hop_s = self._rng, self._hit_within, self._blows.hop_s

        def itself(host: Host) -> str:
            return host.name

        return [
            (_is_ok, after(0, itself)),  # just before an acknowledgement
            (_is_ok, after(INSTANT_S, itself)),  # just after one
            (_is_ok, self._hit_home_and_replicas),
            (_is_ok, self._cut_the_power),
            (_is_ok, after(8 * hop_s, self._on_a_path)),  # while the new stream's next layers are being reserved
            (partial(_grants, State.ACTIVE), after(0, itself)),  # a grant that has not left its home
            (partial(_grants, State.ACTIVE), after(4 * hop_s, self._on_a_path)),
            (partial(_grants, State.STOPPED), after(rng.choice([0, INSTANT_S]), itself)),
            (lambda _, output: isinstance(output, Thin), after(2 * hop_s, itself)),  # during a cut
            (lambda _, output: isinstance(output, Write), after(0.004, itself)),  # during a sync
            (lambda _, output: isinstance(output, Write), after(2 * hop_s, self._a_replica)),
            (lambda *_: True, after(0.5, self._on_a_path)),
            (lambda *_: True, after(0.5, lambda _: rng.choice(self._relays))),
        ]

    def _squeezes(self) -> list[tuple[Cue, Strike]]:
        return [
            (_is_ok, self._squeeze),  # as a stream is admitted, capped or stopped
            (partial(_grants, State.STALLED), self._squeeze),  # while a stalled stream keeps its seat
            (lambda *_: True, self._squeeze),
            (lambda *_: True, self._squeeze),
        ]

    def _aftershocks(self) -> list[tuple[Cue, Strike]]:
        """Returns the faults that may follow a squeeze, just as a stream is preempted or resumes."""
        after, hop_s = self._hit_within, self._blows.hop_s
        strikes = [after(0, lambda host: host.name), after(4 * hop_s, self._on_a_path), self._squeeze]
        cues: list[Cue] = [partial(_grants, State.PREEMPTED), _brings_back]
        return [(cue, strike) for cue in cues for strike in strikes]

    def _watch(self, host: Host, output: Output) -> None:
        if isinstance(output, Write):
            self._wrote_at[host.name] = self._simulation.now
        if armed := next((armed for armed in self._armed if armed[0](host, output)), None):
            self._armed.remove(armed)
            armed[1](host)

    # Victims

    def _paths(self, host: Host) -> list[tuple[str, ...]]:
        """Returns the paths of that host's streams, or of all streams if it has none."""
        for hosts in ([host], self._simulation.hosts.values()):
            grants = [sender.follower.grant for each in hosts for sender in each.senders.values()]
            if paths := [grant.path for grant in grants if grant and grant.path]:
                return paths
        return []

    def _on_a_path(self, host: Host) -> str:
        return self._rng.choice([relay for path in self._paths(host) for relay in path] or [host.name])

    def _replicas(self, host: Host) -> list[str]:
        """Returns the neighbours that have just written to their disks, as replicas do before an `ok`; or else all."""
        neighbours, since = self._neighbours(host), self._simulation.now - 3 * self._blows.hop_s - LONGEST_SYNC_S
        return [name for name in neighbours if self._wrote_at[name] >= since] or neighbours

    def _neighbours(self, host: Host) -> list[str]:
        links = ({link.a, link.b} for link in self._simulation.scenario.links)
        return sorted(name for ends in links if host.name in ends for name in ends - {host.name})

    def _a_replica(self, host: Host) -> str:
        return self._rng.choice(self._replicas(host))

    # Strikes

    def _hit_within(self, longest_s: float, victim: Callable[[Host], str]) -> Strike:
        return lambda host: self._blows.hit(victim(host), self._simulation.now + longest_s * self._rng.random())

    def _squeeze(self, host: Host) -> None:
        if hops := [hop for path in self._paths(host) for hop in pairwise(path)]:
            self._blows.squeeze(*self._rng.choice(hops), self._simulation.now + self._rng.choice([0, 0.5, 1]))
            if self._rng.random() < 0.7:
                self._arm(self._aftershocks)

    def _kill_replicas(self, host: Host) -> None:
        replicas = self._replicas(host)
        for relay in self._rng.sample(replicas, self._rng.randint(1, len(replicas))):
            self._blows.kill(relay, self._simulation.now + self._rng.random())

    def _hit_home_and_replicas(self, host: Host) -> None:
        """Crashes a home and its replicas just after an `ok`, so only what was synced before it survives."""
        victims = [host.name, *self._replicas(host)]
        loser = self._rng.choice([host.name, self._rng.choice(victims)])
        for relay in victims:
            self._blows.crash(relay, self._simulation.now + INSTANT_S, lose_disk=relay == loser)

    def _lose_a_write_and_then_a_disk(self, home: Host) -> None:
        """Each replica crashes while it syncs the change, and the home loses its disk once it has said `ok`."""
        can_arrive_at = self._simulation.now + self._simulation.scenario.control.hop_delay_ms / 1000

        def replicating(name: str, host: Host, output: Output) -> bool:
            return host.name == name and isinstance(output, Write) and self._simulation.now >= can_arrive_at

        def acknowledging(host: Host, output: Output) -> bool:
            return host is home and _is_ok(host, output)

        def crash(host: Host) -> None:
            self._blows.crash(host.name, self._simulation.now + INSTANT_S, lose_disk=host is home)

        self._armed += [(partial(replicating, name), crash) for name in self._neighbours(home)]
        self._armed.append((acknowledging, crash))

    def _cut_the_power(self, _: Host) -> None:
        t = self._simulation.now + self._rng.choice([INSTANT_S, self._rng.random()])
        for relay in self._rng.sample(self._relays, len(self._relays)):
            self._blows.crash(relay, t, lose_disk=self._rng.random() < 0.1)
