"""Watches a simulation, and strikes at the worst moments."""

import math
from collections import defaultdict
from collections.abc import Callable
from random import Random

import networkx as nx

from airfare.lab.chaos.timetable import Span
from airfare.lab.scenario import Crash, Disk, Heal, Partition, Pause, Restart, Resume
from airfare.lab.simulator import Simulation
from airfare.lab.simulator.host import Host
from airfare.model.stream import QUIET_S, Grant, Result, State
from airfare.protocol.constants import ADMISSION_S, LINGER_S, PROBE_S, SILENCE_S
from airfare.protocol.ports import Answer, Output, Thin, Write

TIMEOUTS_S = (PROBE_S, SILENCE_S, SILENCE_S, QUIET_S, SILENCE_S + LINGER_S, ADMISSION_S)
DISK_LOSS_HOPS = 4
"""The contract lets two relays lose their disks together only if they are further apart than this."""
INSTANT_S = 1e-5


def _is_ok(_: Host, output: Output) -> bool:
    return isinstance(output, Answer) and output.reply.result is Result.OK


def _is_active(_: Host, output: Output) -> bool:
    return isinstance(output, Grant) and output.state is State.ACTIVE


def _is_final(_: Host, output: Output) -> bool:
    return isinstance(output, Grant) and output.state.final


def _saves_a_session(home: str, output: Output) -> bool:
    keys = output.changes if isinstance(output, Write) else ()
    return any(key.startswith(f"ledger/{home}/") and key[-1].isdigit() for key in keys)


Cue = Callable[[Host, Output], bool]
Strike = Callable[[Host], None]


class Saboteur:
    """A strike is armed at a random time, and waits for its cue: an output that is about to take effect."""

    def __init__(self, simulation: Simulation, rng: Random) -> None:
        self._simulation, self._rng = simulation, rng
        scenario = simulation.scenario
        self._relays = [site.id for site in scenario.relays]
        self._near = nx.Graph([(link.a, link.b) for link in scenario.links] + [(p.a, p.b) for p in scenario.hears])
        self._hop_s = (scenario.control.hop_delay_ms + scenario.control.jitter_ms) / 1000
        self._armed: list[tuple[Cue, Strike]] = []
        self._back_at: dict[str, float] = defaultdict(lambda: -math.inf)
        self._healed_at = -math.inf
        self._lost_disks: list[str] = []
        self._act_ends = self._repair_at = 0.0
        simulation.watch(self._watch)

    def play_act(self, act: Span, repair_at: float) -> None:
        """What would outlast the act is mended at `repair_at`."""
        rng = self._rng
        self._act_ends, self._repair_at, self._lost_disks = act[1], repair_at, []
        for t in sorted(rng.uniform(*act) for _ in range(rng.choice([1, 2, 4, 8]))):
            self._simulation.run_until(t)
            self._armed.append(self._draw_strike())
        self._simulation.run_until(act[1])
        self._armed.clear()

    def _draw_strike(self) -> tuple[Cue, Strike]:
        rng, simulation = self._rng, self._simulation

        def after(longest_s: float, victim: Callable[[Host], str]) -> Strike:
            return lambda host: self._hit(victim(host), simulation.now + longest_s * rng.random())

        def itself(host: Host) -> str:
            return host.name

        strikes: list[tuple[Cue, Strike]] = [
            (_is_ok, after(0, itself)),  # just before an acknowledgement
            (_is_ok, after(INSTANT_S, itself)),  # just after one
            (_is_ok, self._hit_home_and_witnesses),
            (_is_ok, self._cut_the_power),
            (_is_ok, after(8 * self._hop_s, self._on_a_path)),  # while the new stream's next layers are being held
            (_is_active, after(0, itself)),  # a grant that has not left its home
            (_is_active, after(4 * self._hop_s, self._on_a_path)),
            (_is_final, after(rng.choice([0, INSTANT_S]), itself)),
            (lambda _, output: isinstance(output, Thin), after(2 * self._hop_s, itself)),  # during a cut
            (lambda _, output: isinstance(output, Write), after(0.004, itself)),  # during a sync
            (lambda host, output: _saves_a_session(host.name, output), self._lose_a_write_and_then_a_disk),
            (lambda _, output: isinstance(output, Write), after(2 * self._hop_s, self._a_witness)),
            (lambda *_: True, after(0.5, self._on_a_path)),
            (lambda *_: True, after(0.5, lambda _: rng.choice(self._relays))),
        ]
        return rng.choice(strikes)

    def _watch(self, host: Host, output: Output) -> None:
        if armed := next((armed for armed in self._armed if armed[0](host, output)), None):
            self._armed.remove(armed)
            armed[1](host)

    # Victims

    def _on_a_path(self, host: Host) -> str:
        """Of a stream from that host, or else of any."""
        for hosts in ([host], self._simulation.hosts.values()):
            grants = [sender.follower.grant for each in hosts for sender in each.senders.values()]
            if relays := [relay for grant in grants if grant for relay in grant.path]:
                return self._rng.choice(relays)
        return host.name

    def _witnesses(self, host: Host) -> list[str]:
        return sorted(host.relay.status().witnesses if host.relay else ()) or sorted(self._near[host.name])

    def _a_witness(self, host: Host) -> str:
        return self._rng.choice(self._witnesses(host))

    # Blows

    def _hit_home_and_witnesses(self, host: Host) -> None:
        """Only what was synced before the `ok` can save the session."""
        victims = [host.name, *self._witnesses(host)]
        loser = self._rng.choice([host.name, self._rng.choice(victims)])
        for relay in victims:
            self._crash(relay, self._simulation.now + INSTANT_S, lose_disk=relay == loser)

    def _lose_a_write_and_then_a_disk(self, home: Host) -> None:
        """Each witness crashes while it syncs the change, and the home loses its disk once it has said `ok`."""

        def witnessing(host: Host, output: Output) -> bool:
            return host is not home and _saves_a_session(home.name, output)

        def acknowledging(host: Host, output: Output) -> bool:
            return host is home and _is_ok(host, output)

        def crash(host: Host) -> None:
            self._crash(host.name, self._simulation.now + INSTANT_S, lose_disk=host is home)

        self._armed += [(witnessing, crash)] * len(self._witnesses(home)) + [(acknowledging, crash)]

    def _cut_the_power(self, _: Host) -> None:
        t = self._simulation.now + self._rng.choice([INSTANT_S, self._rng.random()])
        for relay in self._rng.sample(self._relays, len(self._relays)):
            self._crash(relay, t, lose_disk=self._rng.random() < 0.1)

    def _hit(self, relay: str, t: float) -> None:
        blow = self._rng.random()
        if blow < 0.5:
            self._crash(relay, t, lose_disk=self._rng.random() < 0.5)
        elif blow < 0.8:
            self._pause(relay, t)
        else:
            self._cut_off(relay, t)

    def _crash(self, relay: str, t: float, lose_disk: bool) -> None:
        if not self._back_at[relay] < t < self._act_ends:
            return
        back = self._back_at[relay] = self._mended_at(t)
        self._simulation.add(Crash(t, relay), Restart(back, relay, self._disk(relay, lose_disk)))
        if self._rng.random() < 0.2:  # while it catches up
            victim = self._rng.choice([relay, self._rng.choice(sorted(self._near[relay]))])
            self._hit(victim, back + INSTANT_S + 8 * self._hop_s * self._rng.random())

    def _pause(self, relay: str, t: float) -> None:
        if self._back_at[relay] < t < self._act_ends:
            self._back_at[relay] = self._mended_at(t)
            self._simulation.add(Pause(t, relay), Resume(self._back_at[relay], relay))

    def _cut_off(self, relay: str, t: float) -> None:
        if self._healed_at < t < self._act_ends:
            self._healed_at = self._mended_at(t)
            side = nx.ego_graph(self._near, relay, self._rng.choice([0, 1, 2]))
            self._simulation.add(Partition(t, tuple(sorted(side))), Heal(self._healed_at))

    def _mended_at(self, t: float) -> float:
        """In a blink, about as a timeout runs out, or long after."""
        rng = self._rng
        near_a_timeout = rng.choice(TIMEOUTS_S) + rng.uniform(-0.5, 0.3)
        long = (self._act_ends - t) * rng.uniform(0.1, 1.3)
        back = t + max(0.01, rng.choice([0.3 * rng.random(), near_a_timeout, near_a_timeout, long]))
        return back if back <= self._act_ends else self._repair_at

    def _disk(self, relay: str, lose: bool) -> Disk:
        near = nx.ego_graph(self._near, relay, DISK_LOSS_HOPS)
        if not lose or any(other in near for other in self._lost_disks if other != relay):
            return "kept"
        self._lost_disks.append(relay)
        return "empty" if self._rng.random() < 0.5 else "old"
