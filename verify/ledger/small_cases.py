"""Every story of a small case. Its steps are whole rounds, so single messages are left to the random stories."""

from collections.abc import Hashable, Iterable, Iterator
from dataclasses import dataclass, field
from itertools import combinations, product

from airfare.protocol.ledger.facts import Copy
from verify.ledger.machines import Disk
from verify.ledger.world import World

CACHES = {"_cached_fillers", "_cached_quorums"}


def _summary(value: object) -> Hashable:
    """Returns a value that is equal for equal states."""
    match value:
        case Copy():
            return value.id, frozenset(value.digests.items())
        case dict():
            return frozenset((key, _summary(each)) for key, each in value.items() if key not in CACHES)
        case set():
            return frozenset(value)
        case list() | tuple():
            return tuple(map(_summary, value))
        case Hashable() if not hasattr(value, "facts"):
            return value
    return _summary(vars(value)) if hasattr(value, "facts") else tuple(value)  # type: ignore[arg-type]


@dataclass(frozen=True)
class State:
    act: int
    step: int
    key: Hashable = field(repr=False)
    world: World = field(compare=False, repr=False)


@dataclass(frozen=True)
class SmallCase:
    """A story has one act for each request, and a last one with none. In each act, every choice is tried at each step.

    1. Disks come back empty, or as they were after any earlier step, up to `bad` of them in all.
    2. Any set of neighbours is up. The home goes on, restarts, or restarts and gets only half way. It is then probed.
    3. The request is not made, is seen through, or reaches just one disk. A start may fit or not.

    After the last act everything comes back, and nothing may be lost or wait.
    """

    neighbours: int
    bad: int
    requests: str  # "new" is a start with a new name, and "again" repeats the last start
    has_a_stream: bool = True
    keeps_replicas: bool = False

    @property
    def name(self) -> str:
        return f"{self.neighbours} neighbours, {self.bad} bad disks: {self.requests}"

    def initial(self) -> Iterable[State]:
        world = World(self.neighbours)
        world.keeps_replicas = self.keeps_replicas
        world.begin_new()
        if self.has_a_stream:
            world.ask("h", world.request("start", "news"))
            world.work("h")
        yield self._state(0, 2, world)

    def moves(self, state: State) -> Iterable[tuple[object, State]]:
        world, kinds = state.world, self.requests.split()
        if state.step == 1:
            yield from ((label, self._state(state.act, 2, each)) for label, each in self._spoilt(world))
        elif state.step == 2:
            yield from ((label, self._state(state.act, 3, each)) for label, each in _restarted(world))
        elif state.act < len(kinds):
            yield from ((label, self._state(state.act + 1, 1, each)) for label, each in _asked(world, kinds[state.act]))

    def check(self, state: State) -> None:
        world = state.world
        if state.step == 3:
            world.probe("h", {"news"}, [])
        if state.step == 3 and state.act == len(self.requests.split()):
            world.clone().check_one_neighbour_is_enough(world.nodes[0])
            world.clone().check_nothing_is_lost()

    def _state(self, act: int, step: int, world: World) -> State:
        disks: list[tuple[str, Disk]] = [each for each in world.disks.items() if each[0] != "spare"]
        backups = {_summary(each): each for each in world.backups + disks}
        world.backups, _ = list(backups.values()) if world.bad_ever < self.bad else [], world.knows_names
        fields = {name: value for name, value in vars(world).items() if name not in ("tally", "clock")}
        return State(act, step, hash(_summary(fields)), world)

    def _spoilt(self, world: World, label: str = "bad disks:") -> Iterator[tuple[str, World]]:
        yield label, world.clone()
        for node in ("h", *world.nodes) if world.bad_ever < self.bad else ():
            now = _summary(world.disks[node])
            backups = [disk for each, disk in world.backups if each == node and _summary(disk) != now]
            for n, backup in enumerate([None, *backups]):
                twin = world.clone()
                twin.spoil(node, backup)
                yield from self._spoilt(twin, f"{label} {node} is {f'backup {n}' if backup else 'empty'}")


def _restarted(world: World) -> Iterator[tuple[str, World]]:
    subsets = (each for n in range(len(world.nodes)) for each in combinations(world.nodes, n + 1))
    for up, how in product(subsets, ("restarts", "gets half way", "goes on")[: 2 + ("h" in world.homes)]):
        twin = world.clone()
        twin.links["h"] = frozenset(up)
        if how != "goes on":
            twin.boot("h")
        twin.work("h", 2 if how == "gets half way" else None)
        yield f"the home {how} with {''.join(up)}", twin


def _asked(world: World, kind: str) -> Iterator[tuple[str, World]]:
    yield "no request", world.clone()
    for fits, disk in product((True, False)[: 1 + (kind == "again")], (None, "h", *sorted(world.links["h"]))):
        twin = world.clone()
        fresh = twin.request(kind.replace("new", "start"), "news")._replace(is_new_name=kind == "new")
        if (request := twin.repeats if kind == "again" else fresh) is None:
            return
        if disk is None:
            request, reply = twin.ask("h", request, fits)
        else:
            while (reply := twin.attempt("h", request, fits)).number:
                request = request._replace(number=reply.number)
            if disk == "h":
                twin.save("h")
            else:
                twin.store(disk, twin.homes["h"].run, twin.offer("h", disk))
            del twin.homes["h"]
        is_refused = reply.is_final and reply.receipt is None
        twin.repeats = request if request.kind == "start" and not is_refused else None
        yield f"{kind}, {fits=}, saved by {disk or 'all'}", twin
