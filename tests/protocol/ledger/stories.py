"""Random stories of one home on real relays, judged only by what its senders are told.

    .venv/bin/python -m tests.protocol.ledger.stories FIRST_SEED LAST_SEED

Unlike those of `verify/ledger`, they have the timers, the pages, lost datagrams and airtime. Each stays within the
bounds of docs/ledger.md: at most one disk is bad until everything has been up together.
"""

import sys
from dataclasses import dataclass, field
from random import Random

from msgspec.structs import replace

from airfare.model.stream import NEW_NUMBER, Cap, Refresh, Result, Start, Stop, Stream, Why
from airfare_lab.scenario import Control, Crash, Pause, Restart, Resume
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import DiskState, DiskTrouble, Hazards
from tests.protocol.meshes import link, mesh, wait

LATEST_S = 60  # for a copy of a request
LADDER = (300, 50.0), (400, 60.0)


@dataclass
class Sender:
    """One stream, and what has been confirmed of it. It makes one request at a time."""

    stream: Stream
    is_new_name: bool
    asking: object = None
    attempt: object = None
    is_admitted: bool = False
    has_ended: bool = False
    may_end: bool = False
    caps: set = field(default_factory=lambda: {None})  # that may be in force
    version: tuple = NEW_NUMBER
    receipt: str | None = None


class Story:
    def __init__(self, seed):
        self.rng = rng = Random(seed)
        self.neighbours = "xyzvwu"[: rng.choice([1, 2, 3, 3, 4, 5, 6])]
        links = [link(f"h{name}", rng.choice([1, 2, 50]), channel=n + 1) for n, name in enumerate(self.neighbours)]
        control = rng.choice([Control(2, 1), Control(150, 20), Control(150, 20, 0.05)])
        troubles = [
            DiskTrouble(rng.choice("h" + self.neighbours), t, t + rng.uniform(1, 40), rng.choice(list(DiskState)))
            for t in sorted(rng.uniform(0, 200) for _ in range(rng.choice([0, 0, 2])))
        ]
        scenario = mesh(links, duration_s=100_000, seed=seed, control=control)
        self.simulation = Simulation(scenario, Hazards(disks=tuple(troubles)))
        self.troubles_end = max([0, *(each.end for each in troubles)])
        self.senders, self.backups, self.story, self.has_a_bad_disk = [], [], [], False

    def play(self):
        rng = self.rng
        self.simulation.run_until(1)
        steps = {self.start: 5, self.change: 9, self.crash: 3, self.restart: 4, self.pause: 1, self.back_up: 1}
        for step in rng.choices([*steps, self.repair], [*steps.values(), 0.7], k=rng.randint(20, 70)):
            step()
            wait(self.simulation, rng.choice([0, 0.003, 0.1, 0.2, 0.35, 1, 1, 4, 15]))
        self.repair()
        if rng.random() < 0.2:
            wait(self.simulation, 700)
            self.repair()
            assert all(not each.grant.state.final for each in self.simulation.relay("h").sessions()), "a stop lingers"

    # Senders

    def start(self):
        is_new_name = self.rng.random() < 0.5
        stream = Stream(f"s{len(self.senders)}", self.rng.choice(self.neighbours), LADDER, 1.0)
        self.senders.append(sender := Sender(stream, is_new_name))
        self._begin(sender, Start(stream, number=NEW_NUMBER, new_name=is_new_name))

    def change(self):
        rng = self.rng
        if not (idle := [each for each in self.senders if each.is_admitted and not each.asking]):
            return
        sender = rng.choice(idle)
        name, receipt = sender.stream.name, rng.choice([sender.receipt, None])
        kind = rng.choice(["cap", "cap", "follow", "follow", "again", "stop", "abandon"])
        if kind == "cap":
            sender.caps.add(kbps := 300 + len(self.story))
            self._begin(sender, Cap(name, kbps, NEW_NUMBER, receipt))
        elif kind == "follow":
            self._begin(sender, Refresh(name, rng.choice([sender.version, None]), receipt))
        elif kind == "again" and not sender.may_end:
            self._begin(sender, Start(sender.stream, number=NEW_NUMBER))
        elif kind in ("stop", "abandon"):
            sender.may_end = True
            self._begin(sender, Stop(name, receipt=receipt) if kind == "stop" else Stop(name, Why.ABANDONED))

    def _begin(self, sender, request):
        self._tell(request)
        sender.asking = request
        self._send(sender, request)

    def _send(self, sender, request):
        """Asks again every 12 s too, since a crash drops a request."""
        simulation, host, attempt = self.simulation, self.simulation.hosts["h"], object()

        def again():
            if sender.asking is request and sender.attempt is attempt:
                self._send(sender, request)

        def answered(reply):
            if sender.asking is not request:
                return
            if reply.result is Result.UNAVAILABLE:
                simulation.at(simulation.now + 0.2, again)
            elif reply.result is Result.NUMBERED:
                sender.asking = replace(request, number=reply.number)
                self._send(sender, sender.asking)
            else:
                sender.asking = None
                self._judge(sender, request, reply)

        sender.attempt = attempt
        host.ask(request, answered)
        simulation.at(simulation.now + 12, again)
        if self.rng.random() < 0.2 and not isinstance(request, Refresh):
            simulation.at(simulation.now + self.rng.uniform(0, LATEST_S), lambda: host.ask(request, lambda _: None))

    def _judge(self, sender, request, reply):
        name, grant = sender.stream.name, reply.grant
        self._tell(name, reply.result.name, grant and (grant.state.name, grant.version))
        if reply.result is Result.REFUSED:
            assert not sender.is_admitted, f"{name} is refused after its ok"
            sender.has_ended = True
            return
        assert grant or sender.may_end, f"{name} is denied"
        if not grant or grant.state.final:
            assert sender.may_end, f"{name} ends unasked"
            sender.has_ended = True
            return
        assert not (sender.has_ended or isinstance(request, Stop)), f"{name} runs after its end"
        is_fresh = isinstance(request, Refresh)
        assert grant.version > sender.version if is_fresh else grant.version >= sender.version, "a version goes back"
        sender.is_admitted, sender.version, sender.receipt = True, grant.version, grant.receipt
        if isinstance(request, Cap):
            sender.caps = {request.kbps}
        if session := self.simulation.relay("h").session(name):
            assert session.cap in sender.caps, f"a cap of {name} is undone"

    # Faults

    def crash(self):
        rng = self.rng
        self._add(Crash, [name for name in self._relays(up=True) if rng.random() < (0.6 if name == "h" else 0.3)])

    def restart(self):
        rng, simulation = self.rng, self.simulation
        names = [name for name in self._relays(up=False) if rng.random() < 0.7]
        if names and not self.has_a_bad_disk and rng.random() < 0.4:
            name, self.has_a_bad_disk = rng.choice(names), True
            backup = rng.choice([None, *self.backups, *self.backups[-1:] * 2])
            self._tell(name, "gets", "a backup" if backup else "an empty disk")
            simulation.restore({name: backup[name] if backup else {}}, is_noticed=rng.random() < 0.3)
        self._add(Restart, names)

    def pause(self):
        if running := self._relays(up=True):
            self._add(Pause, [name := self.rng.choice(running)])
            wait(self.simulation, self.rng.choice([0.3, 1.5, 5]))
            self._add(Resume, [name])

    def back_up(self):
        self.backups.append(self.simulation.back_up("h" + self.neighbours))

    def repair(self):
        """With everything up, every request is answered, and the listing has just what was confirmed."""
        self._add(Restart, self._relays(up=False))
        self.simulation.run_until(max(self.simulation.now, self.troubles_end) + LATEST_S + 30)
        assert not [each.asking for each in self.senders if each.asking], "a request waits"
        sessions = self.simulation.relay("h").sessions()
        assert sessions is not None, "the listing waits"
        live = {each.stream.name: each.cap for each in sessions if not each.grant.state.final}
        owed = {each.stream.name: next(iter(each.caps)) for each in self.senders if not each.has_ended}
        assert live == owed, f"the listing is wrong: {live.items() ^ owed.items()}"
        self.has_a_bad_disk = False

    def _relays(self, up):
        return [name for name in "h" + self.neighbours if (self.simulation.hosts[name].relay is not None) == up]

    def _add(self, fault, names):
        self._tell(fault.__name__, *names)
        self.simulation.add(*(fault(self.simulation.now, name) for name in names))
        wait(self.simulation, 0.001)

    def _tell(self, *what):
        self.story.append(" ".join(map(str, [round(self.simulation.now, 3), *what]))[:160])


if __name__ == "__main__":
    first, last, failures = int(sys.argv[1]), int(sys.argv[2]), 0
    for seed in range(first, last):
        story = Story(seed)
        try:
            story.play()
        except Exception as wrong:
            failures += 1
            print(f"seed {seed}: {wrong!r}"[:300], flush=True)
            if last == first + 1:
                print(story.neighbours, *story.story, sep="\n")
                raise
    print(f"{last - first} stories, {failures} failed")
    sys.exit(bool(failures))
