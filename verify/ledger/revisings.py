"""Random stories in which half of the caps are revisions of a stream's ladder and weight instead."""

import math

from airfare.model.stream import Revise, Version
from airfare.protocol.ledger.book import Answer, Verdict
from airfare.protocol.ledger.facts import Id, Revision, Row
from verify.ledger.judge import Judge, Reply, Request, Told
from verify.ledger.stories import Story
from verify.ledger.world import World


class RevisedWorld(World):
    """A revision's weight is its request's value. Every third has a base layer that is above about half of the caps."""

    def __init__(self, neighbours: int, clock_is_right: bool = False) -> None:
        super().__init__(neighbours, clock_is_right)
        self.revisions: dict[Id, Revision] = {}  # the last that each stream's answers have shown
        self.answered: set[float] = set()  # the revisions whose senders have had a definite answer

    def request(self, kind: str, name: str) -> Request:
        if kind == "cap" and (value := self.draw()) % 2:
            return Request("revise", name, value)
        return super().request(kind, name)

    def _put(self, box: str, request: Request, fits: bool) -> Answer:
        if request.kind == "cap":
            return self._put_a_cap(box, request)
        if request.kind != "revise":
            return super()._put(box, request, fits)
        base_kbps = (1, 2, request.value)[request.value % 3]
        revise = Revise(request.name, ((base_kbps, 1.0),), request.value, request.number)
        return self.homes[box].revise(revise, request.receipt, fits)

    def _put_a_cap(self, box: str, request: Request) -> Answer:
        """A stream runs on its committed ladder until a revision is committed, so a new cap must leave it a layer."""
        home = self.homes[box]
        answer = super()._put(box, request, fits=True)
        for row in home.rows_named(request.name):
            saved = home.as_committed(row)
            if (
                answer.verdict is Verdict.SAVING
                and saved
                and saved.is_live
                and row.cap == (request.number, request.value)
            ):
                is_below = saved.cap != row.cap and request.value < saved.in_force.revised_stream.ladder[0][0]
                self.expect(not is_below, self.is_exact, "a cap is written below the base layer that is being sent")
        return answer

    def _judge(self, box: str, request: Request, reply: Reply, is_awaited: bool) -> None:
        is_ambiguous = request.kind == "revise" and reply.verdict is Verdict.CONFLICT
        self.expect(not is_ambiguous, self.knows_names, "a revision is refused because two streams have had its name")
        is_turned_down = is_ambiguous or reply.verdict in (Verdict.REFUSED, Verdict.INVALID)
        super()._judge(box, request._replace(kind="follow") if is_turned_down else request, reply, is_awaited)
        if request.kind == "start" and is_turned_down and is_awaited and not reply.receipt:
            self.refused.add(request.value)
        if request.kind == "revise" and reply.receipt and reply.receipt.row.is_live:
            is_in_force = reply.receipt.row.revised_stream.weight == request.value
            self.expect(is_in_force is not is_turned_down, True, "a revision's answer says the opposite of its effect")
            self.tally[f"revisions that got {reply.verdict.name}"] += 1
            if is_awaited:
                self.answered.add(request.value)

    def _judge_stream(self, run: int, request: Request, row: Row, version: Version) -> None:
        super()._judge_stream(run, request, row, version)
        if not row.is_live:
            return
        self.expect(row.revised_stream.ladder[0][0] <= (row.cap[1] or math.inf), True, "a cap is below the base layer")
        before, now = self.revisions.get(row.id, Revision()), row.revision
        self.expect(now >= before, self.is_exact, "a revision is undone")
        has_changed = (now.ladder, now.weight) != (before.ladder, before.weight)
        is_late = has_changed and now.weight in self.answered
        self.expect(not is_late, self.is_exact, "a revision takes effect after its answer")
        if shown := request.receipt and request.receipt.row:
            self.expect(now >= shown.revision or self.yields(shown, row), True, "a receipt's revision is ignored")
        self.revisions[row.id] = now

    def _check_stream(self, id: Id, told: Told, rows: list[Row], is_over: bool) -> None:
        super()._check_stream(id, told, rows, is_over)
        if (row := self.homes["h"].facts.rows.get(id)) and row.is_live:
            self.expect(all(row.revision >= each.revision for each in rows), True, "a confirmed revision is lost")


class Revising(Story):
    world_type = RevisedWorld


class Outliving(Revising):
    """Only a receipt has a confirmed cap, and a base layer above it has been confirmed since."""

    def play(self) -> None:
        world, rng = self.world, self.rng
        world.begin_new()
        world.ask("h", world.request("start", "news"))
        world.work("h")
        backups = dict(world.disks)
        cap = Judge.request(world, "cap", "news")
        receipt = world.ask("h", cap)[1].receipt
        assert receipt
        for node in "h", *world.nodes:
            world.spoil(node, backups[node])
        world.boot("h", rng.randrange(4))
        world.work("h")
        world.ask("h", Request("revise", "news", 3 * cap.value + 2))
        for _ in range(rng.randint(1, 3)):
            rng.choice([self.crash, self.links, self.work])("h")
            world.ask("h", Request("follow", "news", receipt=receipt))
        world.check_nothing_is_lost([receipt])
        row = world.homes["h"].owner("news")
        world.expect(row is not None and row.in_force.cap[1] == cap.value, True, "a confirmed cap gives way")


class Conflicting(Revising):
    """Only an absent neighbour has a cap or a revision that got no answer, while the other kind is confirmed."""

    def play(self) -> None:
        world, rng = self.world, self.rng
        world.begin_new()
        world.ask("h", world.request("start", "news"))
        for _ in range(rng.randint(1, 4)):
            world.repair()
            unanswered = [self._lose_a_change() for _ in range(rng.randint(1, 2))]
            for request in rng.sample([*unanswered, None, None], rng.randint(1, 3)):
                world.ask("h", request or world.request("cap", "news"))
                world.links["h"] |= {node for node in world.nodes if rng.random() < 0.3}
                world.work("h")
                world.probe("h", {"news"}, [])
        world.check_nothing_is_lost()

    def _lose_a_change(self) -> Request:
        """The home crashes before its own disk has the change."""
        world, node = self.world, self.rng.choice(self.world.nodes)
        request = world.request("cap", "news")
        if number := world.attempt("h", request, is_awaited=False).number:
            world.attempt("h", request := request._replace(number=number), is_awaited=False)
        if node in world.links["h"]:
            world.store(node, world.homes["h"].run, world.offer("h", node))
        world.links["h"] -= {node}
        world.boot("h")
        world.work("h")
        return request
