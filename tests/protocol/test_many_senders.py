"""Several senders start, cap and stop the same streams at once, while attempts come late and the home fails."""

import math
from dataclasses import dataclass
from itertools import count
from random import Random

import pytest
from msgspec.structs import replace

from airfare.model.stream import NEW_NUMBER, Cap, Refresh, Request, Result, Start, Stop, Stream
from airfare_lab.scenario import Crash, Pause, Restart, Resume
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import LADDERS, link, mesh

DURATION_S = 80
NAMES = [f"s{n}" for n in range(DURATION_S // 5 + 3)]  # three are in use at a time


@dataclass(eq=False)
class Call:
    """One request, which is repeated as the library would until it has a definite answer."""

    simulation: Simulation
    rng: Random
    name: str
    request: Request
    began: float
    ended: float = math.inf
    result: Result | None = None
    attempts: int = 0

    def attempt(self):
        if self.result:
            return
        self.attempts += 1
        home, now, rng = self.simulation.hosts["a"], self.simulation.now, self.rng
        request, attempt, patience_s = self.request, self.attempts, rng.choice([0.1, 0.5, 2, 12])
        delay_s = rng.choice([0, 0, 0, rng.uniform(0, 0.3), rng.uniform(0, 20)])
        home.at(now + delay_s, lambda: home.ask(request, lambda reply: self.answered(attempt, reply)))
        home.at(now + patience_s, lambda: attempt == self.attempts and self.attempt())

    def answered(self, attempt, reply):
        if attempt != self.attempts or self.result or reply.result is Result.UNAVAILABLE or self.rng.random() < 0.3:
            return
        if reply.result is Result.NUMBERED:
            self.request = replace(self.request, number=reply.number)
            self.attempt()
        else:
            self.result, self.ended = reply.result, self.simulation.now


def faults(rng):
    t = 5.0
    while (t := t + rng.uniform(3, 15)) < DURATION_S - 20:
        relay, until = rng.choice("aaaabx"), t + rng.uniform(0.1, 3)
        if rng.random() < 0.25:
            yield from (Pause(t, relay), Resume(until, relay))
        else:
            yield from (Crash(t, relay), Restart(until, relay, rng.choice(["kept", "kept", "old", "empty"])))
        t = until


def draw_request(rng, name, serial):
    stream = Stream(name, "c", LADDERS["news"], 1.0)
    start, cap = Start(stream, asker=serial, number=NEW_NUMBER), Cap(name, 500 + serial, NEW_NUMBER)
    return rng.choices([start, cap, Refresh(name), Stop(name)], [6, 12, 1, 0.5])[0]


def check(calls, listed, now):
    """`calls` are those of one name, and `listed` is its session if that is live."""
    starts, caps, stops = ([call for call in calls if isinstance(call.request, kind)] for kind in (Start, Cap, Stop))
    if listed is None:
        assert stops or not any(call.result is Result.OK for call in starts + caps), f"lost by {now}"
        return
    assert not any(stop.result for stop in stops), f"runs after its stop at {now}"
    assert not all(start.result is Result.REFUSED for start in starts), f"runs after its refusal at {now}"
    in_force = next((cap for cap in caps if cap.request.kbps == listed.cap), None)
    ended = in_force.ended if in_force else -math.inf
    assert not any(cap.result is Result.OK and cap.began > ended for cap in caps), f"a cap is undone by {now}"
    assert in_force is None or in_force.result in (None, Result.OK, Result.GONE), f"a failed cap holds at {now}"


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(10))
def test_no_answer_is_undone(seed):
    rng, calls, serials = Random(seed), [], count(1)
    capacity = tuple((t, rng.choice([0.1, 0.1, 1.2, 40])) for t in range(0, DURATION_S, 4))
    links = link("ab", channel=2), link("ax", channel=3), link("ay", channel=4), link("bc", capacity)
    simulation = Simulation(mesh(links, *faults(rng), duration_s=DURATION_S, seed=seed))
    for tenths in range(20, 10 * DURATION_S):
        simulation.run_until(tenths / 10)
        if rng.random() < 0.2:
            name = NAMES[tenths // 50 + rng.randrange(3)]
            calls.append(Call(simulation, rng, name, draw_request(rng, name, next(serials)), simulation.now))
            calls[-1].attempt()
        home = simulation.hosts["a"].relay
        if home and (sessions := home.sessions()) is not None and not home.in_doubt:
            live = {each.stream.name: each for each in sessions if not each.grant.state.final}
            for name in NAMES:
                check([call for call in calls if call.name == name], live.get(name), simulation.now)
    assert any(call.result for call in calls)
