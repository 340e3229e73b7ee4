"""Random histories of two boxes under one name, judged only on what they have confirmed.

    .venv/bin/python -m tests.protocol.ledger.two_boxes FIRST_SEED LAST_SEED

In each phase, every neighbour's cable is plugged into one of the boxes. A box may be left on, be switched off, or
restart with its own disk, an empty one or a backup of either box. In the end the home has all the cables again.
"""

import sys
from collections import defaultdict
from random import Random

from msgspec.structs import replace

from airfare.model import stream
from airfare.model.stream import Grant, Result, State
from airfare.protocol.relay import Relay
from airfare_lab.scenario import Crash, Restart
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import LADDERS, ask, link, mesh

PHASE_S, ABANDON_AFTER_S = 100, 30


class Box(Relay):
    """The host n runs under the name h. A radio knows only the links whose cables are plugged in."""

    def __init__(self, name, trust_disk, **options):
        super().__init__(
            "h" if name == "n" else name, trust_disk=trust_disk, abandon_after_s=ABANDON_AFTER_S, **options
        )

    def survey(self, now, survey):
        plugged = {name: each for name, each in survey.links.items() if each.kbps}
        links = {"h" if name == "n" else name: each for name, each in plugged.items()}
        hears = frozenset((name, each.channel) for name, each in links.items())
        healed = frozenset("h" if name == "n" else name for name in survey.healed)
        self.neighbours = list(links)
        beaconing = frozenset("h" if name == "n" else name for name in survey.beaconing)
        super().survey(now, replace(survey, links=links, hears=hears, healed=healed, beaconing=beaconing))

    def poll(self, now):
        outputs = super().poll(now)
        return [replace(each, to=(*each.to, "n")) if "h" in getattr(each, "to", ()) else each for each in outputs]


class History:
    def __init__(self, seed):
        self.rng = rng = Random(seed)
        self.neighbours = rng.choice(["ab", "abc", "abc", "abcd"])
        shares = [0, *(rng.choice([0, 0.5, 0.5, 1]) for _ in range(rng.randrange(1, 5))), 0]
        self.cables = [{name: "hn"[rng.random() < share] for name in self.neighbours} for share in shares]
        links = [self._link(box, name) for box in "hn" for name in self.neighbours]
        self.simulation = Simulation(mesh(links, Crash(0, "n"), duration_s=10_000, seed=seed), make_relay=Box)
        self.simulation.watch(self._watch)
        self.backups, self.story, self.have_run = [], [], {"h"}
        self.started, self.stopped, self.abandoned, self.unsure = set(), set(), set(), set()
        self.caps = defaultdict(list)

    def _link(self, box, name):
        """A cable is loose for a moment while it is moved."""
        plugged = [cables[name] == box for cables in self.cables]
        steps = [(n * PHASE_S + 2 * (is_in and n > 0), 90 * is_in) for n, is_in in enumerate(plugged)]
        return link(box + name, tuple(steps), channel=1 + self.neighbours.index(name))

    def _watch(self, _, output):
        if isinstance(output, Grant) and output.state is State.STOPPED and output.cause:
            self.abandoned.add(output.stream)

    def play(self):
        """Returns what has gone wrong."""
        for phase, cables in enumerate(self.cables[:-1]):
            self.simulation.run_until(phase * PHASE_S + 0.1)
            self._tell("cables", cables)
            if phase:
                self._deal_faults()
            self.simulation.run_until(phase * PHASE_S + (60 if phase else 5))
            for box in self.rng.sample(sorted(boxes := set(cables.values())), len(boxes)):
                self._work(box, until=(phase + 1) * PHASE_S - 12)
        self.simulation.run_until((len(self.cables) - 1) * PHASE_S + 0.1)
        self._switch_off("n" + "h" * (self.rng.random() < 0.4))
        for name in "h" + self.neighbours:
            self._switch_on(name, self.rng.choice([0.5, 0.5, 8, 20]))
        self.simulation.run_until(self.simulation.now + 2 * PHASE_S)
        return self._verdict()

    def _deal_faults(self):
        rng = self.rng
        self._switch_off(name for name in "hn" + self.neighbours if rng.random() < 0.3)
        for name in self.neighbours:
            if rng.random() < 0.7:
                self._switch_on(name, rng.choice([0.5, 0.5, 20]))
        for box in "hn":
            disk = self.simulation.hosts[box].disk
            if self.simulation.hosts[box].relay is None and rng.random() < 0.85:
                if rng.random() < (0.3 if box in self.have_run else 0.9):  # At first, n has a ledger of its own.
                    n = rng.randrange(-1, len(self.backups))
                    self._tell(box, "gets", "an empty disk" if n < 0 else f"backup {n}")
                    disk.restore(self.simulation.now, {} if n < 0 else dict(self.backups[n]))
                self._switch_on(box, 3)
                self.have_run.add(box)

    def _work(self, box, until):
        rng, host = self.rng, self.simulation.hosts[box]
        for _ in range(rng.randrange(1, 5)):
            if self.simulation.now > until or (live := self._listing(box)) is None:
                return
            name = rng.choice(sorted(live)) if live and rng.random() < 0.5 else None
            if name is None:
                name, to = f"s{len(self.story)}", rng.choice(sorted(host.relay.neighbours) or "a")
                request = stream.Start(stream.Stream(name, to, LADDERS["flat"], 0), new_name=True)
            else:
                request = stream.Stop(name) if rng.random() < 0.4 else stream.Cap(name, 1000 + len(self.story))
            self._note(box, name, request, result := ask(self.simulation, box, request).result)
            if result is Result.UNAVAILABLE:
                return
            if rng.random() < 0.4:
                self._tell("backup", len(self.backups), "of", box)
                self.backups.append(dict(host.disk.saved))

    def _note(self, box, name, request, result):
        self._tell(box, type(request).__name__, name, result.name)
        if result is not Result.OK:
            self.unsure.add(name)
        elif isinstance(request, stream.Start):
            self.started.add(name)
            ask(self.simulation, box, stream.Refresh(name))
        elif isinstance(request, stream.Stop):
            self.stopped.add(name)
        else:
            self.caps[name].append(request.kbps)

    def _verdict(self):
        if (live := self._listing("h")) is None:
            return {"the home does not answer"}
        self._tell("in the end", live, "abandoned", sorted(self.abandoned))
        kept = self.started - self.stopped - self.abandoned - self.unsure
        capped = {name: caps for name, caps in self.caps.items() if name in kept & live.keys()}
        broken = {
            "a stopped stream runs": self.stopped & live.keys(),
            "a start is lost": kept - live.keys(),
            "a cap is lost": {name for name, caps in capped.items() if live[name] not in caps},
            "an earlier cap holds": {name for name, caps in capped.items() if live[name] in caps[:-1]},
        }
        self._tell({what: names for what, names in broken.items() if names})
        return {what for what, names in broken.items() if names}

    def _listing(self, box):
        relay = self.simulation.hosts[box].relay
        if relay is None or (sessions := relay.sessions()) is None:
            return None
        return {each.stream.name: each.cap for each in sessions if not each.grant.state.final}

    def _switch_off(self, names):
        for name in names:
            if self.simulation.hosts[name].relay is not None:
                self._tell(name, "off")
                self.simulation.add(Crash(self.simulation.now, name))
        self.simulation.run_until(self.simulation.now + 0.1)

    def _switch_on(self, name, after_s):
        if self.simulation.hosts[name].relay is None:
            self._tell(name, "on after", after_s)
            self.simulation.add(Restart(self.simulation.now + after_s, name))

    def _tell(self, *what):
        self.story.append(" ".join(map(str, [round(self.simulation.now, 1), *what])))


if __name__ == "__main__":
    first, last, failed = int(sys.argv[1]), int(sys.argv[2]), defaultdict(list)
    for seed in range(first, last):
        history = History(seed)
        for what in history.play():
            failed[what].append(seed)
    print(*history.story if last == first + 1 else (), dict(failed), sep="\n")
    sys.exit(bool(failed))
