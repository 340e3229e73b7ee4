"""Endings for any story, in which ten minutes pass. That is no evidence of what an absent disk has."""

from airfare.model.stream import Start
from airfare.protocol.ledger.book import Verdict
from airfare.protocol.ledger.constants import REMEMBER_S
from airfare.protocol.ledger.facts import STRANGER
from verify.ledger.judge import Request, stream_of
from verify.ledger.stories import Story


class Outwaiting(Story):
    def play(self) -> None:
        super().play()
        self.world.work("h")
        start = self.world.request("start", "kept")._replace(is_new_name=True)
        self.rng.choice([self._hide_a_start, self._leak_a_start, self._retry_a_stopped_start])(start)

    def _hide_a_start(self, start: Request) -> None:
        """Its only other copies stay off. The home's disk is empty or old, which it may not notice."""
        world, rng = self.world, self.rng
        backup, is_noticed = world.disks["h"], rng.random() < 0.5
        savers = rng.sample(world.nodes, rng.randint(1, 1 + (len(world.nodes) > 2)))
        world.links["h"] = frozenset(savers)
        world.work("h")
        assert world.ask("h", start)[1].verdict is Verdict.OK
        world.spoil("h", rng.choice([backup, None]) if is_noticed else backup, is_noticed)
        self._restart_with_others("h", set())
        for _ in range(2):
            world.ten_minutes("h")
            for request in Request("follow", start.name), world.request("start", start.name):
                world.expect(not world.ask("h", request)[1].is_final, True, "time alone ends a wait for a disk")
            world.boot("h")
        world.repair()
        reply = world.ask("h", world.request("start", start.name))[1]
        world.expect(reply.verdict is Verdict.CONFLICT, True, "a name is not found although its disk is back")
        world.expect(world.ask("h", Request("follow", "typo"))[1].is_final, True, "a wait outlasts the disk's return")

    def _leak_a_start(self, start: Request) -> None:
        """It reaches one replica, which is off for ten minutes after the home's crash."""
        world = self.world
        if len(world.nodes) < 3:
            return
        while number := world.attempt("h", start, is_awaited=False).number:
            start = start._replace(number=number)
        world.links["h"] = frozenset([self.rng.choice(world.nodes[:5])])
        self.leak("h")
        self._restart_with_others("h", set())
        world.ten_minutes("h")
        world.expect(world.homes["h"].look(start.name).verdict is Verdict.WAIT, True, "time alone denies a name")
        if self.rng.random() < 0.5:
            world.work("h")
            world.boot("h")
        world.repair()
        world.expect(world.homes["h"].look(start.name).verdict is not Verdict.WAIT, True, "a name waits for nobody")

    def _retry_a_stopped_start(self, start: Request) -> None:
        world = self.world
        for request in start, Request("stop", start.name):
            assert world.ask("h", request)[1].verdict is Verdict.OK
        world.ten_minutes("h")
        world.work("h")
        if self.rng.random() < 0.5:
            world.spoil("h")
            world.repair()
        retry = Start(stream_of(start.name, start.value), waited_s=2 * REMEMBER_S)
        world.expect(world.homes["h"].why_too_late(retry) is not None, True, "a late retry undoes a stop")


class Reusing(Story):
    """A name is asked for again, with the same terms, after its stream has ended where the home cannot see that."""

    def play(self) -> None:
        super().play()
        self.world.repair()
        first, reply = self.world.ask("h", self.world.request("start", "reused"))
        assert reply.verdict is Verdict.OK
        again = Request("start", first.name, first.value, asked_at=1.0)
        self.rng.choice([self._after_an_abandonment, self._after_a_lost_stop])(again)

    def _after_an_abandonment(self, again: Request) -> None:
        world = self.world
        world.homes["h"].enrol("away")
        world.work("h")
        world.boot("h")
        world.work("h")
        world.abandon("h", again.name)
        world.work("h")
        world.ask("h", world.request("cap", again.name))
        world.ask("h", again, fits=False)

    def _after_a_lost_stop(self, again: Request) -> None:
        """The operator trusts an empty disk, whose uptime says nothing of the age of the stop."""
        world = self.world
        assert world.ask("h", Request("stop", again.name))[1].verdict is Verdict.OK
        world.spoil("h")
        world.boot("h")
        home, world.has_forked = world.homes["h"], True
        home.give_up_on(STRANGER)
        home.found(world.draw(), ())
        world.links["h"] = frozenset()
        world.work("h")
        assert world.ask("h", again)[1].verdict is Verdict.OK
        world.repair()
        world.expect((row := home.owner(again.name)) is not None and row.is_live, True, "an old stop ends a new stream")


class Forgetting(Story):
    """A stop is forgotten and its name is used at once. Only one replica hears of either before the home crashes."""

    def play(self) -> None:
        super().play()
        world = self.world
        assert world.ask("h", Request("stop", "reused"))[1].is_final
        world.ten_minutes("h")
        start = world.request("start", "reused")
        while number := world.attempt("h", start, is_awaited=False).number:
            start = start._replace(number=number)
        world.links["h"] = frozenset([self.rng.choice(world.nodes)])
        self.leak("h")
        self._restart_with_others("h", set())
        world.ask("h", start)
        world.repair()
        world.probe("h", {start.name}, [])
