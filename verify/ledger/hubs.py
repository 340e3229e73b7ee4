"""Random stories of a home with so many neighbours that seven are its replicas."""

from verify.ledger.outvotings import Outvoting
from verify.ledger.world import World


class Hub(Outvoting):
    def __init__(self, seed: int, is_told: bool = False) -> None:
        super().__init__(seed, is_told)
        self.world, log = World(self.rng.choice([7, 8])), self.world.log
        self.world.log, self.weights["tend"] = log, 2

    def outvote(self, box: str) -> None:
        """Four neighbours save a change. In a power cut, one and the home get old images, and some others stay off."""
        world, rng = self.world, self.rng
        self.repair(box)
        self.insist(box, "start")
        self.backup(box)
        savers = rng.sample(world.nodes[:7], 4)
        world.links[box] = frozenset(savers)
        self.insist(box, rng.choice(["cap", "stop"]))
        for node in box, savers[0]:
            self.spoil(box, node, newest=True)
        for node in world.nodes:
            world.restart(node)
        self._restart_with_others(box, set(savers[: rng.randint(1, 3)]))
        self.probe(box)
