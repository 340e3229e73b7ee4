"""Random stories of two boxes under one name, with any clocks and any number of uses of `--trust-disk`.

The neighbours' disks are good. Whichever box confirms a cap, no cap that was confirmed before it may win in the end.
If both confirm a stream of one name, both streams must go on.
"""

from airfare.protocol.ledger.book import Receipt, Verdict
from verify.ledger.judge import Request
from verify.ledger.machines import BOXES, seated
from verify.ledger.stories import Story


class Forking(Story):
    def play(self) -> None:
        world, rng = self.world, self.rng
        world.begin_new()
        assert world.ask("h", world.request("start", "news"))[1].verdict is Verdict.OK
        world.work("h")
        self._backups = [world.disks["h"]]
        world.disks["spare"] = self._backups[0]
        self._allowed = {0}  # the last confirmed cap, and those that have had no definite answer
        self._undecided: set[int] = set()
        self._twins: list[Receipt] = []
        for _ in range(rng.randint(2, 8)):
            self._move_cables()
            for box in rng.sample(BOXES, 2):
                self._take_a_turn(box)
        world.homes.pop("spare", None)
        world.links["h"] = frozenset(world.nodes)
        world.boot("h", rng.randrange(4))
        world.work("h")
        row = world.homes["h"].owner("news")
        world.expect(bool(row and row.cap[1] in self._allowed | self._undecided), True, "the earlier cap wins")
        for receipt in self._twins:
            shown = world.ask("h", Request("follow", "twin", receipt=receipt))[1].receipt
            is_kept = shown is not None and shown.row.is_live and shown.row.id == receipt.row.id
            world.expect(is_kept, True, "a confirmed stream is lost to another of its name")

    def _move_cables(self) -> None:
        """Each neighbour talks to one of the boxes, or to neither."""
        world = self.world
        places = {node: self.rng.choice([*BOXES, *BOXES, None]) for node in world.nodes}
        for box in BOXES:
            world.links[box] = frozenset(node for node, place in places.items() if place == box)
            world.say(box, "reaches", sorted(world.links[box]))

    def _take_a_turn(self, box: str) -> None:
        world, rng = self.world, self.rng
        if box not in world.homes or rng.random() < 0.3:
            if rng.random() < 0.3:
                world.spoil(box, rng.choice([*self._backups, None]), is_noticed=rng.random() < 0.3)
            world.boot(box, rng.randrange(4))
            world.work(box)
            if world.live(box) and rng.random() < 0.3:
                world.has_forked = True
                world.override(box, seated(world.live(box)))
        world.work(box)
        cap, reply = world.ask(box, world.request("cap", "news"))
        if reply.verdict is Verdict.OK:
            self._allowed = {cap.value}
        elif not reply.is_final:
            self._undecided.add(cap.value)
        if rng.random() < 0.3 and (receipt := world.ask(box, world.request("start", "twin"))[1].receipt):
            self._twins.append(receipt)
        self._backups.append(world.disks[box])
