"""Random stories in which some replicas get only what is uncommitted, as during a catch-up that never ends."""

from verify.ledger.stories import Story


class Lagging(Story):
    def insist(self, box: str, kind: str | None = None) -> None:
        self._lag()
        super().insist(box, kind)

    def links(self, box: str) -> None:
        self._lag()
        super().links(box)

    def _lag(self) -> None:
        world, share = self.world, self.rng.choice([0, 0.5, 1])
        world.lagging = frozenset(node for node in world.nodes if self.rng.random() < share)
        world.say("lagging:", sorted(world.lagging))
