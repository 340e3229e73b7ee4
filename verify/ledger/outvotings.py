"""Random stories in which the only good copy of a change is on a neighbour that is off."""

from airfare.model.stream import NEW_NUMBER
from airfare.protocol.ledger.book import Verdict
from verify.ledger.machines import seated
from verify.ledger.stories import Story


class Outvoting(Story):
    def __init__(self, seed: int, is_told: bool = False) -> None:
        super().__init__(seed, is_told)
        self.most_bad = self.most_old = 2
        self.weights |= {"outvote": 8, "hide": 8, "spare": 0, "trust": 0, "rename": 0, "ten": 0, "turn": 0, "tend": 0}

    def outvote(self, box: str) -> None:
        """Two neighbours save a change. One goes off, the other and the home get old images, and the home restarts."""
        world, rng = self.world, self.rng
        self.repair(box)
        self.insist(box, "start")
        self.backup(box)
        savers = rng.sample(world.nodes, min(2, len(world.nodes)))
        world.links[box] = frozenset(savers)
        self.insist(box, rng.choice(["cap", "stop"]))
        for node in box, savers[0]:
            self.spoil(box, node, newest=True)
        self._restart_with_others(box, {savers[0]})
        if rng.random() < 0.5:
            world.boot(box)
            world.work(box)
        self.probe(box)

    def hide(self, box: str) -> None:
        """One neighbour saves a new name, and goes off. The home gets a bad disk, and another stream wants the name."""
        world = self.world
        self.repair(box)
        self.backup(box)
        world.links[box] = frozenset([self.rng.choice(world.nodes)])
        world.work(box)
        start = world.request("start", f"n{world.draw()}")._replace(is_new_name=True)
        if world.ask(box, start)[1].is_final:
            self.spoil(box, box, newest=True)
            self._restart_with_others(box, set())
            world.ask(box, world.request("start", start.name))


class Overriding(Story):
    def play(self) -> None:
        """After any story, the operator restores a backup and gives up the replicas that have a later cap."""
        super().play()
        world, rng = self.world, self.rng
        backup, savers = world.disks["h"], frozenset(rng.sample(seated(world.nodes), 1 + (len(world.nodes) > 2)))
        world.links["h"] = savers
        for _ in range(rng.randint(1, 4)):
            world.work("h")
            world.boot("h", rng.randrange(4))
        for _ in range(rng.randint(0, 2)):
            self._override_with(savers)
        world.ask("h", world.request("cap", "fixed"))
        self._unsent = world.request("cap", "fixed")
        self._unsent = self._unsent._replace(number=world.attempt("h", self._unsent).number or NEW_NUMBER)
        world.spoil("h", backup, is_noticed=rng.random() < 0.5)
        self._restart_with_others("h", set())
        if replicas := seated(world.live("h")):
            world.has_forked = True
            world.override("h", replicas)
            self._check_caps_after_the_override()

    def _check_caps_after_the_override(self) -> None:
        """An old stream's cap stands or is refused. A new stream takes a plain name and a cap, and both stand."""
        world, home = self.world, self.world.homes["h"]
        cap, reply = world.ask("h", world.request("cap", "fixed"))
        world.expect(reply.is_final, True, "a cap waits after --trust-disk")
        for kind in ("start", "cap"):
            new_cap, new_reply = world.ask("h", world.request(kind, "after"))
            world.expect(new_reply.verdict is Verdict.OK, True, f"a new stream's {kind} waits after --trust-disk")
        world.repair()
        old, new = home.owner("fixed"), home.owner("after")
        stands = bool(old and old.cap[1] == cap.value)
        world.expect(stands == (reply.verdict is not Verdict.OVERRIDDEN), True, "a trusted disk's cap is lost")
        world.expect(bool(new and new.cap[1] == new_cap.value), True, "a trusted disk's cap is lost")
        world.check_that_every_request_ends([self._unsent])

    def _override_with(self, savers: frozenset[str]) -> None:
        """The history that will be lost has had a `--trust-disk` too."""
        world = self.world
        world.homes["h"].enrol(f"gone{world.draw()}")
        world.work("h")
        world.boot("h", self.rng.randrange(4))
        world.work("h")
        world.override("h", tuple(map(world.replica, sorted(savers))))
        world.work("h")
