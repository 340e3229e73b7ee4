"""Random stories in which a start's replicas die in mid-save, which the other stories rarely reach."""

from verify.ledger.stories import Story


class Stranding(Story):
    def __init__(self, seed: int, is_told: bool = False) -> None:
        super().__init__(seed, is_told)
        self.weights["strand"] = 15

    def strand(self, box: str) -> None:
        """Only one neighbour is left to save a new name. Its `ok` is lost, and the home restarts with the others."""
        world, rng = self.world, self.rng
        self.repair(box)
        self.backup(box)
        request = world.request("start", f"n{world.draw()}")._replace(is_new_name=True)
        self.names.append(request.name)
        while number := world.attempt(box, request, is_awaited=False).number:
            request = request._replace(number=number)
        self.late_ones.append(request)
        if rng.random() < 0.5:
            self.leak(box)
        world.links[box] = frozenset([rng.choice(world.nodes)])
        world.work(box)
        request, _ = world.ask(box, request)  # The other panel commits it, which changes no position.
        self.pending[0], _ = world.ask(box, request)
        if rng.random() < 0.5 and any(told.name == request.name for told in world.told.values()):
            world.ask(box, world.request(rng.choice(["cap", "stop"]), request.name))
        if rng.random() < 0.8:
            self.spoil(box, box, newest=True)
        self._restart_with_others(box, set())
        self.insist_on_all(box)
        self.probe(box)
