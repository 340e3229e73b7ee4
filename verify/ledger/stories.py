"""Random stories. Each seed draws its own mix of steps and its own limit on bad disks, so many stay within the bounds.

A pause is a time in which a box gets no steps, or reaches nobody. `turn` and `interrupt` aim at the weak spots.
"""

from copy import copy
from itertools import permutations
from random import Random

from airfare.model.stream import NEW_NUMBER
from airfare.protocol.ledger.facts import Copy, Gone, Replica, Row
from verify.ledger.judge import Reply, Request
from verify.ledger.machines import Disk, Offer, seated
from verify.ledger.world import World

FIXED_NAMES = ("news", "film")
STEPS = {
    "request": 14, "retry": 10, "insist": 8, "late": 5, "probe": 3, "turn": 9, "interrupt": 4, "round": 8, "work": 8,
    "send": 8, "deliver": 8, "save": 2, "tend": 4, "crash": 7, "links": 9, "backup": 4, "spoil": 4, "full": 1,
    "rename": 1, "spare": 1, "found": 1, "ten": 2, "abandon": 2, "repair": 2, "trust": 0.2,
}  # fmt: skip


class Story:
    world_type = World

    def __init__(self, seed: int, is_told: bool = False) -> None:
        self.rng = rng = Random(seed)
        self.world = world = self.world_type(rng.choice([1, 2, 2, 3, 3, 3, 4, 5, 6]), clock_is_right=rng.random() < 0.3)
        world.log, world.keeps_replicas = [] if is_told else None, rng.random() < 0.5
        self.most_bad, self.most_old = rng.choice([(1, 1), (1, 1), (1, 1), (2, 1), (9, 1), (9, 9), (9, 9)])
        self.weights = {step: weight * rng.choice([0.3, 1, 1, 2]) for step, weight in STEPS.items()}
        if self.most_old == 1:
            self.weights |= {"spare": 0, "trust": 0}
        self.names = list(FIXED_NAMES)
        self.pending: list[Request | None] = [None, None]  # of each of two clients
        self.seen: list[dict[str, Reply]] = [{}, {}]  # by client and name, the last answer that had a receipt
        self.late_ones: list[Request] = []
        self.offers: list[tuple[str, int, Offer]] = []  # on their way from a run to a neighbour
        self.acks: list[tuple[int, Replica, Offer]] = []  # on their way back

    def play(self) -> None:
        world, rng = self.world, self.rng
        if rng.random() < 0.1:
            world.begin_upgraded(rng)
        else:
            world.begin_new()
        self.backup("h")
        for step in rng.choices(list(self.weights), list(self.weights.values()), k=rng.randint(5, 45)):
            if not world.homes:
                world.boot("h", rng.randrange(4))
            getattr(self, step)(rng.choice(list(world.homes)))
        world.lagging = frozenset()
        world.tally["stories"] += 1
        world.tally["stories within the bounds"] += world.is_exact
        self._check_the_join()
        world.clone().check_one_neighbour_is_enough(rng.choice(world.nodes))
        world.check_nothing_is_lost([reply.receipt for seen in self.seen for reply in seen.values() if reply.receipt])
        world.clone().check_that_every_request_ends(list(filter(None, self.pending)))
        world.clone().check_sudden_deaths(copy(rng))
        if len(world.nodes) >= 5:
            world.clone().check_a_power_cut(copy(rng), others_restart=False)
        world.clone().check_a_power_cut(copy(rng), others_restart=True)
        world.check_a_restart(rng)

    def _check_the_join(self) -> None:
        disks = [*self.world.disks.values(), *(disk for _, disk in self.world.backups)]
        facts = [fact for disk in self.rng.choices(disks, k=3) for fact in disk.facts.facts()]
        first, second = (Disk(Copy(0)).with_facts(self.rng.sample(facts, len(facts))).facts for _ in range(2))
        assert set(first.facts()) == set(second.facts()), "the order of joins matters"
        assert not any(a.differences(b.digests) for a, b in permutations((first, second))), "equal copies differ"

    # Requests

    def compose(self, kind: str | None = None) -> int:
        """One of the two clients gives up any request that it has open, and makes another. Returns that client."""
        rng, client = self.rng, self.rng.randrange(2)
        kind = kind or rng.choice(["start", "start", "cap", "cap", "stop", "follow", "follow"])
        name = self.names[-1] if rng.random() < 0.7 else rng.choice(self.names)
        is_secret = all(told.name != name for told in self.world.told.values())
        if is_secret and (other := self.pending[1 - client]) and other.is_new_name and other.name == name:
            name = FIXED_NAMES[0]  # Only its sender knows a name that it has made up, until a stream has that name.
        request = self.world.request(kind, name)
        if kind == "start" and rng.random() < 0.5:
            request = request._replace(name=f"n{self.world.draw()}", is_new_name=True)
        elif kind == "start":
            request = request._replace(name=rng.choice(FIXED_NAMES), forgets_number=rng.random() < 0.2)
        elif seen := self.seen[client].get(name):
            version = seen.version if kind == "follow" and rng.random() < 0.8 else None
            if version and rng.random() < 0.1 and not self.world.clock_is_right:
                version = version[0] + 5, version[1]  # a false one
            request = request._replace(version=version, receipt=seen.receipt if rng.random() < 0.5 else None)
        self.names.append(request.name)
        self.pending[client] = request
        return client

    def request(self, box: str) -> None:
        self.retry(box, self.compose())

    def retry(self, box: str, client: int | None = None) -> None:
        rng = self.rng
        client = rng.randrange(2) if client is None else client
        if (request := self._as_sent(client)) is None:
            return
        is_heard, fits = rng.random() < 0.8, rng.random() < 0.7
        for _ in range(rng.choice([1, 2, 2, 3, 4])):
            self._keep_a_late_copy(request)
            reply = self.world.attempt(box, request, fits, is_heard)
            if reply.number:
                self.pending[client] = request = request._replace(number=reply.number)
            elif not reply.is_final:
                rng.choice([self.round, self.round, self.send, self.leak])(box)
            else:
                if is_heard:
                    self._hear(client, request, reply)
                return

    def insist(self, box: str, kind: str | None = None) -> None:
        self._see_through(box, self.compose(kind), fits=self.rng.random() < 0.9)

    def insist_on_all(self, box: str) -> None:
        for client in range(2):
            self._see_through(box, client, fits=self.rng.random() < 0.5)

    def late(self, box: str) -> None:
        if self.late_ones:
            self.world.attempt(box, self.rng.choice(self.late_ones), self.rng.random() < 0.7, is_awaited=False)

    def probe(self, box: str) -> None:
        names = set(self.names[-5:])
        replies = [reply for seen in self.seen for name, reply in seen.items() if name in names]
        self.world.probe(box, names, [reply.receipt for reply in replies if reply.receipt])

    def abandon(self, box: str) -> None:
        self.world.abandon(box, self.rng.choice(self.names))

    def _as_sent(self, client: int) -> Request | None:
        request = self.pending[client]
        return request._replace(number=NEW_NUMBER) if request and request.forgets_number else request

    def _keep_a_late_copy(self, request: Request) -> None:
        if request.kind != "follow" and not request.forgets_number:
            self.late_ones.append(request)

    def _see_through(self, box: str, client: int, fits: bool) -> None:
        if request := self._as_sent(client):
            request, reply = self.world.ask(box, request, fits)
            self.pending[client] = request
            if reply.is_final:
                self._keep_a_late_copy(request)
                self._hear(client, request, reply)

    def _hear(self, client: int, request: Request, reply: Reply) -> None:
        if reply.receipt:
            self.seen[client][request.name] = reply
        self.pending[client] = None

    # The weak spots

    def turn(self, box: str) -> None:
        """The worst case: changes go to some of the neighbours, disks go bad, and then mostly the others are up."""
        world, rng = self.world, self.rng
        if rng.random() < 0.7:
            self.repair(box)
        if rng.random() < 0.7:
            self.insist(box, "start")
        self.backup(box)
        rng.choice([self.links, self.links, self.tend])(box)
        for _ in range(rng.randint(1, 3)):
            if rng.random() < 0.6:
                self.insist(box, rng.choice(["cap", "cap", "cap", "stop", "stop", "start"]))
            else:
                rng.choice([self.tend, self.tend, self.links, self._hang_the_disk])(box)
        if rng.random() < 0.3:
            self.tend(box)
        for node in rng.sample([box, rng.choice(sorted(world.links[box]) or [box])], 2)[:: rng.choice([1, 2])]:
            self.spoil(box, node, newest=rng.random() < 0.8)
        if rng.random() < 0.5:
            world.full = frozenset()
        if rng.random() < 0.3:
            world.links[box] = frozenset(world.nodes) - world.links[box]
        self._restart_with_others(box, set(rng.sample(world.nodes, rng.randint(0, min(2, len(world.nodes))))))
        self.probe(box)
        self.insist_on_all(box)

    def interrupt(self, box: str) -> None:
        """A write reaches one neighbour, the home restarts without it, the sender asks again, and it comes back."""
        world, rng = self.world, self.rng
        if rng.random() < 0.5:
            self.repair(box)
        if rng.random() < 0.6:
            self.backup(box)
            self.links(box)
            world.work(box)
        client = self.compose(rng.choice(["start", "start", "cap", "stop"]))
        request = self.pending[client]
        assert request
        while number := world.attempt(box, request, is_awaited=False).number:
            self.pending[client] = request = request._replace(number=number)
        if rng.random() < 0.5:
            world.work(box)
            world.attempt(box, request, fits=rng.random() < 0.5, is_awaited=False)
        if len(world.links[box]) == len(world.nodes) or rng.random() < 0.3:
            world.links[box] = frozenset([rng.choice(world.nodes)])
        self.leak(box)
        if rng.random() < 0.5:
            self.spoil(box, box, newest=True)
        self._restart_with_others(box, set())
        self.insist_on_all(box)
        world.links[box] = frozenset(world.nodes)
        self.work(box)
        self.probe(box)

    def _restart_with_others(self, box: str, also: set[str]) -> None:
        world = self.world
        world.links[box] = frozenset(world.nodes) - world.links[box] | also
        world.say(box, "reaches", sorted(world.links[box]))
        world.boot(box, self.rng.randrange(4))
        world.work(box)

    def _hang_the_disk(self, box: str) -> None:
        self.world.say("the disk of", box, "hangs")
        self.world.full |= {box}

    # The network

    def round(self, box: str) -> None:
        self.world.say("a round at", box)
        self.world.round(box)

    def work(self, box: str) -> None:
        self.world.say(box, "works")
        self.world.work(box)

    def send(self, box: str) -> None:
        for node in sorted(self.world.links[box]):
            if self.rng.random() < 0.6:
                self.offers.append((node, self.world.homes[box].run, self._part(box, node)))

    def leak(self, box: str) -> None:
        """One neighbour stores a write, and nobody else does yet."""
        world = self.world
        if world.links[box]:
            node = self.rng.choice(sorted(world.links[box]))
            world.say("only", node, "stores a write of", box)
            world.store(node, world.homes[box].run, self._part(box, node))

    def deliver(self, _: str) -> None:
        """Messages come in any order, however late, and may come again."""
        world, rng = self.world, self.rng
        for node, run, offer in rng.sample(self.offers, min(2, len(self.offers))):
            if rng.random() < 0.8:
                self.offers.remove((node, run, offer))
            world.say("delivered to", node, "from run", run, offer)
            if world.store(node, run, offer):
                self.acks.append((run, world.replica(node), offer))
        for ack in rng.sample(self.acks, min(2, len(self.acks))):
            world.say("acknowledged", ack)
            world.acknowledge(*ack)

    def save(self, box: str) -> None:
        self.world.say(box, "syncs")
        self.world.save(box)

    def tend(self, box: str) -> None:
        """Safety must not depend on which neighbours the home chooses, nor on what gets through meanwhile."""
        world, rng = self.world, self.rng
        nodes = sorted(rng.sample(world.nodes, rng.randint(1, rng.randint(1, len(seated(world.nodes))))))
        world.say(box, "wants", nodes)
        world.wanted, keeps = tuple(map(world.replica, nodes)), rng.choice([1, 1, 0.5, 0])
        for _ in range(rng.randint(1, 3)):
            world.tend(box)
            if rng.random() < 0.3:
                world.links[box] = frozenset(nodes)
            for node in sorted(world.links[box]):
                world.exchange(box, node, self._part(box, node, keeps))
            world.save(box)
        world.tend(box)
        if rng.random() < 0.5:
            world.links[box] = frozenset(rng.sample(nodes, (len(nodes) + 1) // 2))
        world.say(box, "reaches", sorted(world.links[box]))

    def links(self, box: str) -> None:
        world, share = self.world, self.rng.choice([0.4, 0.7, 1])
        some = frozenset(node for node in world.nodes if self.rng.random() < share)
        world.links[box] = frozenset(world.nodes) - world.links[box] if self.rng.random() < 0.25 else some
        world.say(box, "reaches", sorted(world.links[box]))

    def _part(self, box: str, node: str, keeps: float | None = None) -> Offer:
        """The panels and the roster arrive first and whole, and the rest in any order."""
        offer, share = self.world.offer(box, node), self.rng.choice([1, 1, 0.5]) if keeps is None else keeps
        facts = tuple(fact for fact in offer.facts if not isinstance(fact, Row | Gone) or self.rng.random() < share)
        return offer if facts == offer.facts else Offer(facts, 0)

    # Faults, and time

    def crash(self, box: str) -> None:
        if self.rng.random() < 0.3:
            self.spoil(box, node=box)
        if self.rng.random() < 0.6:
            self.links(box)
        self.world.boot(box, self.rng.randrange(4))
        self.world.work(box, self.rng.choice([0, 1, 2, 3, None, None, None]))

    def backup(self, _: str) -> None:
        self.world.backups += [each for each in self.world.disks.items() if each[0] != "spare"]

    def spoil(self, _: str, node: str | None = None, newest: bool = False) -> None:
        world, rng = self.world, self.rng
        node = node or rng.choice(("h", *world.nodes))
        backups, is_noticed = [disk for each, disk in world.backups if each == node][-newest:], rng.random() < 0.15
        if world.bad < self.most_bad:
            is_old = backups and (is_noticed or world.old < self.most_old) and rng.random() < 0.75
            world.spoil(node, rng.choice(backups) if is_old else None, is_noticed)

    def full(self, _: str) -> None:
        self.world.full = frozenset(node for node in ("h", *self.world.nodes) if self.rng.random() < 0.2)
        self.world.say("full disks:", sorted(self.world.full))

    def rename(self, _: str) -> None:
        world, node = self.world, self.rng.choice(self.world.nodes)
        world.names[node], world.has_strangers = f"{node}{world.draw()}", True
        world.read_by.pop(node, None)
        world.say(node, "is now", world.names[node])
        if self.rng.random() < 0.5 and world.bad < self.most_bad:
            world.spoil(node)

    def spare(self, _: str) -> None:
        world = self.world
        if world.homes.pop("spare", None) is None:
            if backups := [disk for each, disk in world.backups if each == "h" and not world.has_forked]:
                world.disks["spare"] = self.rng.choice(backups)
            world.boot("spare", self.rng.randrange(4))
            self.links("spare")

    def found(self, box: str) -> None:
        if self.world.live(box) and self.world.homes[box].working() is None:
            self.world.found(box)

    def ten(self, box: str) -> None:
        self.world.ten_minutes(box)
        self.late_ones, self.pending = [], [None, None]

    def repair(self, _: str) -> None:
        self.offers, self.acks = [], []
        self.world.repair()

    def trust(self, box: str) -> None:
        world = self.world
        world.say(box, "trusts its disk")
        world.has_forked = True
        for panel in world.homes[box].panels_in_use() if world.live(box) else ():
            world.homes[box].found(panel.id, seated(world.live(box)))
