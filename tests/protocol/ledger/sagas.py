"""Long random stories of one home, in which a few names are used again and again while the neighbourhood changes.

    .venv/bin/python -m tests.protocol.ledger.sagas FIRST_SEED LAST_SEED

Hours pass. Neighbours die for good, are renamed or are cloned, clocks are wrong, and disks fill up. A disk is lost or
restored only while every remaining relay has just been up. The judge knows only requests, answers, grants and listings.
"""

import math
import sys
from dataclasses import dataclass, field
from random import Random

from msgspec.structs import replace

from airfare.model.stream import NEW_NUMBER, Cap, Grant, Refresh, Result, Show, Start, Stop, Stream, Why
from airfare.protocol.relay import Relay
from airfare_lab.scenario import Control, Crash, Pause, Restart, Resume
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import DiskState, DiskTrouble, Hazards
from tests.protocol.ledger.stars import REMEMBER_S
from tests.protocol.meshes import link, mesh, wait

ROOFS = "abcdefgijk"
LADDER = (300, 50.0), (400, 60.0)


@dataclass
class Name:
    """What has been confirmed under one name. Its sender makes one request at a time."""

    name: str
    stream: Stream | None = None
    is_live: bool = False
    stopped_at: float = -math.inf  # when the confirmed stop of its last stream was first sent
    caps: set = field(default_factory=lambda: {None})  # that may be in force
    version: tuple = NEW_NUMBER
    receipt: str | None = None
    pushed: tuple = NEW_NUMBER  # the version of its last pushed grant
    asking: object = None
    asked_at: float = 0.0
    attempt: object = None


class Saga:
    def __init__(self, seed):
        self.rng = rng = Random(seed)
        count = rng.choice([1, 2, 3, 3, 4, 5, 7])
        self.relays, self.unused = ["h", *ROOFS[:count]], list(ROOFS[count:][:3])
        roofs = self.relays[1:] + self.unused
        links = [link(f"h{name}", rng.choice([5, 12, 50]), channel=n + 1) for n, name in enumerate(roofs)]
        control = rng.choice([Control(2, 1), Control(150, 20), Control(100, 20, 0.1)])
        self.troubles = tuple(
            DiskTrouble(rng.choice(self.relays), t, t + rng.choice([5, 40, 700]), rng.choice(list(DiskState)))
            for t in sorted(rng.uniform(5, 2500) for _ in range(rng.choice([0, 0, 3])))
        )
        self.has_clocks = rng.random() < 0.5
        scenario = mesh(links, *(Crash(0, name) for name in self.unused), duration_s=1e6, seed=seed, control=control)
        self.simulation = Simulation(scenario, Hazards(disks=self.troubles), self._make_relay)
        self.simulation.watch(self._watch)
        self.names = {name: Name(name) for name in ("cam", "film", "news")}
        self.backups, self.story, self.first_relays = [], [], set(self.relays)
        self.causes = [None, Why.ABANDONED]

    def _make_relay(self, name, wall_time, **options):
        wrong = self.rng.choice([0, 0, wall_time - 1e5, wall_time + 1e7, wall_time])
        return Relay(name, wall_time=wall_time if self.has_clocks else wrong, **options)

    def play(self):
        rng = self.rng
        self.simulation.run_until(1)
        steps = {self.ask: 16, self.crash: 2, self.restart: 4, self.pause: 0.5, self.back_up: 1, self.idle: 2}
        steps |= {self.spoil: 1.5, self.bury: 0.5, self.copy: 0.7, self.repair: 0.5}
        for step in rng.choices(list(steps), list(steps.values()), k=rng.randint(30, 70)):
            step()
            self._wait(rng.choice([0, 0.003, 0.1, 0.2, 0.35, 1, 1, 4, 15]))
        self.repair()
        self._add(Crash, "h")
        self.repair()

    # Senders

    def ask(self):
        rng = self.rng
        if (each := rng.choice(list(self.names.values()))).asking:
            return
        receipt, number = rng.choice([each.receipt, None]), rng.choice([NEW_NUMBER, NEW_NUMBER, None])
        if not each.is_live and rng.random() < 0.8:
            if each.stream is None or (self.simulation.now > each.stopped_at + REMEMBER_S and rng.random() < 0.3):
                each.stream = Stream(each.name, rng.choice(self.relays[1:]), LADDER, 1.0)
            request = Start(each.stream, number=number)
        elif not each.is_live:
            request = rng.choice([Refresh(each.name, None, receipt), Show(each.name), Stop(each.name, receipt=receipt)])
        else:
            request = rng.choice(
                [
                    Cap(each.name, 300 + len(self.story), number, receipt),
                    Refresh(each.name, rng.choice([each.version, None]), receipt),
                    Start(each.stream, number=number),
                    Show(each.name),
                    Stop(each.name, receipt=receipt),
                    Stop(each.name, rng.choice(self.causes)),
                ]
            )
        if isinstance(request, Cap):
            each.caps.add(request.kbps)
        self._tell(request)
        each.asking, each.asked_at = request, self.simulation.now
        self._send(each)

    def _send(self, each):
        """Asks again after 12 s too, since a crash drops a request."""
        simulation, request, each.attempt = self.simulation, each.asking, (attempt := object())

        def again():
            if each.asking and each.attempt is attempt:
                self._send(each)

        def answered(reply):
            if each.attempt is not attempt:
                return
            if reply.result is Result.UNAVAILABLE:
                simulation.at(simulation.now + 1, again)
            elif reply.result is Result.NUMBERED:
                each.asking = replace(request, number=reply.number)
                self._send(each)
            else:
                each.asking = None
                self._tell(each.name, reply.result.name, reply.grant and (reply.grant.state.name, reply.grant.version))
                self._judge(each, request, reply)

        simulation.hosts["h"].ask(request, answered)
        simulation.at(simulation.now + 12, again)

    # The judge

    def _judge(self, each, request, reply):
        grant, runs = reply.grant, bool(reply.grant and not reply.grant.state.final)
        if isinstance(request, Stop):
            assert not runs, f"{each.name} runs after its stop"
            is_forgotten = self.simulation.now > each.asked_at + REMEMBER_S
            assert grant or is_forgotten or not each.is_live, f"{each.name} is denied"
            if each.is_live:
                each.is_live, each.stopped_at = False, each.asked_at
        elif each.is_live:
            assert runs, f"{each.name} is lost"
            assert grant.version >= each.version, f"the version of {each.name} goes back"
            if isinstance(request, Cap):
                each.caps = {request.kbps}
        elif runs:
            assert isinstance(request, Start), f"{each.name} runs after its end"
            assert self.simulation.now > each.stopped_at + REMEMBER_S, f"the stop of {each.name} is forgotten early"
            each.is_live, each.caps, each.pushed = True, {None}, NEW_NUMBER
        if runs:
            each.version, each.receipt = grant.version, grant.receipt or each.receipt

    def _watch(self, host, grant):
        if host.name == "h" and isinstance(grant, Grant):
            each = self.names[grant.stream]
            if each.is_live:
                assert grant.version > each.pushed, f"a pushed version of {each.name} goes back"
                assert isinstance(each.asking, Stop) or not grant.state.final, f"{each.name} ends unasked"
                each.pushed = grant.version
            else:
                assert isinstance(each.asking, Start) or not grant.kbps, f"{each.name} is granted after its end"

    def _check_the_listing(self):
        """Returns whether the API would give one."""
        host = self.simulation.hosts["h"]
        if not host.running or not host.relay.lists_all or host.relay.in_doubt:
            return False
        live = {each.stream.name: each.cap for each in host.relay.sessions() if not each.grant.state.final}
        for each in self.names.values():
            if each.name in live:
                assert each.is_live or isinstance(each.asking, Start), f"{each.name} is listed after its end"
                assert live[each.name] in each.caps or not each.is_live, f"a cap of {each.name} is undone"
            else:
                assert not each.is_live or isinstance(each.asking, Stop), f"{each.name} is not listed"
        return True

    def _wait(self, seconds):
        end, step_s = self.simulation.now + seconds, 0.02
        while self.simulation.now < end:
            self.simulation.run_until(min(end, self.simulation.now + step_s))
            self._check_the_listing()
            step_s *= 1.3

    # Faults

    def crash(self):
        self._add(Crash, [name for name in self._up() if self.rng.random() < (0.6 if name == "h" else 0.3)])

    def restart(self):
        self._add(Restart, [name for name in self.relays if name not in self._up() and self.rng.random() < 0.7])

    def pause(self):
        if up := self._up():
            self._add(Pause, name := self.rng.choice(up))
            self._wait(self.rng.choice([0.3, 5, 700]))
            self._add(Resume, name)

    def idle(self):
        self._tell("a long wait")
        self._wait(self.rng.choice([300, 590, 610, 700]))

    def back_up(self):
        self.backups.append(self.simulation.back_up(self.relays))

    def spoil(self):
        rng = self.rng
        self.repair()
        name, backup = rng.choice(["h", rng.choice(self.relays)]), rng.choice([{}, *self.backups])
        self._add(Crash, [each for each in self.relays if each == name or rng.random() < 0.3])
        self._tell(name, "gets", f"backup {self.backups.index(backup)}" if name in backup else "an empty disk")
        if name == "h":  # After two restores, an abandoned stream may go on: see the limits in docs/ledger.md.
            self.causes = [None]
        self.simulation.restore({name: backup.get(name, {})}, is_noticed=rng.random() < 0.3)
        for _ in range(3):
            self.restart()
            self.ask()
            self._wait(rng.choice([0.1, 1, 15]))
        self.repair()

    def bury(self):
        if len(self.relays) > 2:
            name = self.rng.choice(self.relays[1:])
            self._add(Crash, {name} & set(self._up()))
            self._tell(name, "is gone for good")
            self.relays.remove(name)

    def copy(self):
        """A neighbour's card goes into a relay with another name, or an image of it does."""
        if self.unused:
            old, new, is_cloned = self.rng.choice(self.relays[1:]), self.unused.pop(), self.rng.random() < 0.5
            if not is_cloned:
                self._add(Crash, {old} & set(self._up()))
                self.relays.remove(old)
            self._tell(new, "is a clone of" if is_cloned else "is the new name of", old)
            self.simulation.restore({new: self.simulation.back_up(old)[old]})
            self.relays.append(new)
            self._add(Restart, new)

    def repair(self):
        """Every request is answered in the end. The operator is needed only for neighbours that are gone for good."""
        simulation = self.simulation
        self._add(Restart, [name for name in self.relays if name not in self._up()])
        self._wait(20)
        while troubles := [each for each in self.troubles if each.begin - 30 < simulation.now < each.end + 20]:
            self._wait(troubles[0].end + 21 - simulation.now)
        for turn in range(100):
            missing = set(simulation.relay("h").status().missing_voters)
            if turn >= 24:
                missing |= set(simulation.relay("h").status().unread) - set(self.relays)
            if not missing and self._check_the_listing() and not any(each.asking for each in self.names.values()):
                return
            if turn % 25 == 24 and missing - (set(self.relays) & self.first_relays):
                self._tell("the operator trusts the disk, for want of", *sorted(missing))
                simulation.trust_disk("h")
                self._add(Crash, "h")
                self._add(Restart, "h")
            self._wait(30)
        raise AssertionError(f"the home waits for ever: {[each.asking for each in self.names.values()]}")

    def _up(self):
        return [name for name in self.relays if self.simulation.hosts[name].relay is not None]

    def _add(self, fault, names):
        if names:
            self._tell(fault.__name__, *names)
            self.simulation.add(*(fault(self.simulation.now, name) for name in names))
            wait(self.simulation, 0.001)

    def _tell(self, *what):
        self.story.append(" ".join(map(str, [round(self.simulation.now, 3), *what]))[:130])


if __name__ == "__main__":
    first, last, failures = int(sys.argv[1]), int(sys.argv[2]), 0
    for seed in range(first, last):
        saga = Saga(seed)
        try:
            saga.play()
        except Exception as wrong:
            failures += 1
            print(f"seed {seed} at {saga.simulation.now:.2f} s: {wrong!r}"[:200], flush=True)
            if last == first + 1:
                print(saga.relays, saga.troubles, *saga.story, saga.simulation.relay("h").status(), sep="\n")
                raise
    print(f"{last - first} sagas, {failures} failed")
    sys.exit(bool(failures))
