"""Makes requests of a home, and judges each answer by the answers that came before it."""

from typing import NamedTuple

from airfare.model.stream import NEW_NUMBER, Cap, Start, Stop, Stream, Version, Why
from airfare.protocol.ledger.book import CAPS, Answer, Mark, Receipt, Verdict
from airfare.protocol.ledger.facts import End, Id, Lineup, Row
from verify.ledger.machines import Disk, Machines

UNDECIDED = (Verdict.WAIT, Verdict.SAVING)


class Request(NamedTuple):
    kind: str
    name: str
    value: int = 0  # a start's weight or a cap's rate, which no other request has
    number: Version = NEW_NUMBER
    is_new_name: bool = False
    version: Version | None = None
    receipt: Receipt | None = None
    forgets_number: bool = False  # like curl, for which the home draws a number at each attempt
    asker: int | None = None
    asked_at: float = 0.0

    @property
    def stops_any(self) -> bool:
        return self.kind == "stop" and self.asker is None


class Reply(NamedTuple):
    verdict: Verdict
    number: Version | None = None
    version: Version | None = None
    receipt: Receipt | None = None

    @property
    def is_final(self) -> bool:
        return self.verdict not in (*UNDECIDED, Verdict.NUMBERED)


class Told(NamedTuple):
    """What the answers so far have said of one stream."""

    name: str
    has_ended: bool = False
    cap: float = 0
    dead_caps: frozenset[float] = frozenset()  # that another has replaced
    version: Version = NEW_NUMBER
    was_abandoned: bool = False  # and had not ended in any other way


def stream_of(name: str, value: int, asked_at: float = 0.0) -> Stream:
    return Stream(name, "d", ((1, 1.0),), asked_at, weight=value)


def _lineups(disk: Disk) -> list[Lineup]:
    return [each for panel in disk.facts.panels.values() for each in panel.lineups]


class Judge(Machines):
    def __init__(self, neighbours: int, clock_is_right: bool = False) -> None:
        super().__init__(neighbours, clock_is_right)
        self.has_given_up = self.has_strangers = self._is_beyond = self._names_are_beyond = False
        self.has_lost_a_commit = self._is_thin = False
        self._spoilt: set[str] = set()  # since everything was last repaired
        self.told: dict[Id, Told] = {}
        self.earlier_caps: dict[int, frozenset[float]] = {}  # for each cap, those that were done before it was sent
        self.done_caps: set[float] = set()
        self.in_run: dict[tuple[int, Id], Version] = {}
        self.stopped_names: set[str] = set()
        self.refused: set[float] = set()  # the starts, by their values
        self.asked_to_stop: set[str] = set()  # in the last ten minutes
        self.begun_after_a_stop: set[Id] = set()  # within ten minutes of it, so it may end them once its disk is heard
        self.may_end: set[Id] = set()
        self.begun: set[tuple[str, Id]] = set()
        self.missed_a_cap: set[Id] = set()
        self.forgotten: set[Id] = set()

    @property
    def is_exact(self) -> bool:
        """One box, no `--trust-disk`, and one bad disk; or one old disk and any empty ones, while a quorum is left.

        Two old disks are within the bounds too, if no neighbour is new or has been away for ten minutes.
        """
        most_old = 2 if self.bad == 2 and not (self.has_strangers or self.has_given_up) else 1
        self._is_beyond |= self.has_forked or self.old > most_old or self.has_guessed or self.has_lost_a_commit
        return not self._is_beyond

    @property
    def knows_names(self) -> bool:
        """Also: one bad disk at most, no new name beside it, and no neighbour that has been away for ten minutes."""
        self._names_are_beyond |= not self.is_exact or self.bad + self.has_strangers > 1 or self.has_given_up
        return not self._names_are_beyond

    def spoil(self, node: str, backup: Disk | None = None, is_noticed: bool = False) -> None:
        """A commit that needs one replica is on just two disks, so two old ones can leave nothing to wait for."""
        self._is_thin |= any(each.need < 2 for disk in self.disks.values() for each in _lineups(disk))
        self._spoilt = {node, *self._spoilt} if self.bad else {node}
        super().spoil(node, backup, is_noticed)
        self.has_lost_a_commit |= self.old > 1 and self._is_thin and "h" in self._spoilt and len(self._spoilt) > 1

    def expect(self, is_right: bool, is_promised: bool, claim: str) -> None:
        if not is_right:
            assert not is_promised, claim
            self.tally[f"beyond the bounds: {claim}"] += 1

    def yields(self, earlier: Row, row: Row) -> bool:
        """Whether an earlier cap or base layer must give way to the present ones, and may do so."""
        pairs = (earlier.cap[1], row.revised_stream), (row.cap[1], earlier.revised_stream)
        has_a_conflict = any(0 < cap < stream.ladder[0][0] for cap, stream in pairs)
        is_confirmed = earlier.cap > row.cap and earlier.cap[1] in self.done_caps
        return has_a_conflict and earlier.changed <= row.changed and not (is_confirmed and self.is_exact)

    def request(self, kind: str, name: str) -> Request:
        value = self.draw() if kind in ("start", "cap") else 0
        if kind == "cap":
            self.earlier_caps[value] = frozenset({*self.done_caps, 0})
        return Request(kind, name, value)

    def attempt(self, box: str, request: Request, fits: bool = True, is_awaited: bool = True) -> Reply:
        """Returns the answer to one attempt. A late one is judged too, as anyone could have got its answer."""
        home = self.homes[box]
        hidden = [each.id for each in home.rows_named(request.name) if each.is_dormant]
        verdict, row, number = self._put(box, request, fits)
        is_revived = any(id in home.facts.rows and home.facts.rows[id].is_live for id in hidden)
        is_its_sender = request.kind == "follow" or request.receipt is not None
        self.expect(is_its_sender or not is_revived, True, "an abandoned stream comes back without being judged")
        for each in home.rows_named(request.name):
            self.begun.add((request.name, each.id))
            if request.name in self.asked_to_stop:
                self.begun_after_a_stop.add(each.id)
            if request.stops_any or (each.end is End.STOPPED and each.id in self.begun_after_a_stop):
                self.may_end.add(each.id)
            if request.version and request.version[1] // CAPS > each.caps:
                self.missed_a_cap.add(each.id)
        reply = Reply(verdict, number)
        if row and verdict is not Verdict.UNKNOWN:
            is_doomed = row.is_live and home.facts.rows[row.id].lapse.stage and verdict is Verdict.OK
            self.expect(not is_doomed, True, "a sender is told to go on while its stream is being abandoned")
            mark = Mark.LIVE if row.is_live else Mark.FINAL
            reply = Reply(verdict, None, home.version(row, mark), home.receipt(row))
        if self.log is not None:
            shown = request.receipt and request.receipt.row.id
            self.say(box, request[:6], shown, f"{fits=} {is_awaited=} ->", reply[:3], row)
        if verdict is Verdict.OVERRIDDEN:
            self.expect(self.has_overridden, True, "a cap is refused without --trust-disk")
        elif reply.is_final:
            self._judge(box, request, reply, is_awaited)
        return reply

    def ask(self, box: str, request: Request, fits: bool = True) -> tuple[Request, Reply]:
        """Asks until it is answered, or until the home can do no more."""
        home = self.homes[box]
        for _ in range(10):
            before = home.position, home.epoch, dict(home.committed)
            reply = self.attempt(box, request, fits)
            if reply.number:
                request = request._replace(number=reply.number)
            elif reply.is_final:
                break
            else:
                self.work(box)
                if before == (home.position, home.epoch, home.committed):
                    break
        return request, reply

    def probe(self, box: str, names: set[str], receipts: list[Receipt]) -> None:
        """Follows streams by name and with old receipts. It asks a twin, so that the story is unchanged."""
        twin = self.clone()
        twin.log = self.log
        for name in sorted(names):
            twin.ask(box, Request("follow", name))
        for receipt in receipts:
            twin.ask(box, Request("follow", receipt.row.name, receipt=receipt))
        self.say("the probe is over")

    def abandon(self, box: str, name: str) -> None:
        self.say(box, "abandons", name)
        home = self.homes[box]
        home.stop(Stop(name, Why.ABANDONED))
        self.may_end |= {row.id for row in home.rows_named(name) if row.lapse.stage and row.panel in home.committed}

    def _put(self, box: str, request: Request, fits: bool) -> Answer:
        home, name = self.homes[box], request.name
        match request.kind:
            case "start":
                stream = stream_of(name, request.value, request.asked_at)
                start = Start(stream, asker=request.asker, number=request.number, new_name=request.is_new_name)
                answer = home.start(start, fits)
                number = home.save_elsewhere(start) if answer.verdict is Verdict.SAVING else None
                return Answer(Verdict.NUMBERED, number=number) if number else answer
            case "cap":
                return home.cap(Cap(name, request.value, request.number), request.receipt)
            case "stop" if request.asker:
                return home.stop(Stop(name, asker=request.asker))
            case "stop":
                self.may_end |= {id for id, told in self.told.items() if told.name == name}
                self.asked_to_stop.add(name)
                return home.stop(Stop(name), request.receipt)
        return home.follow(name, request.version, request.receipt)

    def _judge(self, box: str, request: Request, reply: Reply, is_awaited: bool) -> None:
        name, exact, names = request.name, self.is_exact, self.knows_names
        self.tally["answers"] += 1
        self.tally["answers within the bounds"] += exact
        self.tally["answers within the bounds for names"] += names
        owed = {id for id, told in self.told.items() if told.name == name and not told.has_ended} - self.may_end
        if request.receipt:
            owed &= {request.receipt.row.id}
        owner = self.homes[box].owner(name)
        if request.stops_any and not request.receipt and owner and owner.id not in self.forgotten:
            self.stopped_names.add(name)  # A repeat cannot prolong what has run out.
        if reply.receipt and reply.version:
            self.expect(owed <= {reply.receipt.row.id}, names, "a confirmed stream has lost its name")
            self._judge_stream(self.homes[box].run, request, reply.receipt.row, reply.version)
            return
        self.expect(not owed, exact if request.receipt else names, "a confirmed stream is denied")
        if request.kind == "start" and is_awaited:
            self.refused.add(request.value)

    def _judge_stream(self, run: int, request: Request, row: Row, version: Version) -> None:
        exact, names = self.is_exact, self.knows_names
        told, ended, cap = self.told.get(row.id, Told(row.name)), not row.is_live, row.cap[1]
        assert row.stream
        self.expect(ended or row.name not in self.stopped_names, names, "a stopped name runs")
        self.expect(ended or row.stream.weight not in self.refused, names, "a refused start runs")
        self.expect(
            not ended or row.id in self.may_end, names or row.why_ended is not Why.LOST, "a stream ends unasked"
        )
        if told.was_abandoned:  # Only clocks tell an older backup and then a newer one from a spare and the home.
            self.expect(ended, exact and (self.clock_is_right or self.home_disks < 3), "an abandoned stream goes on")
        else:
            self.expect(ended or not told.has_ended, exact, "a stopped stream runs")
        self.expect(ended or cap not in told.dead_caps, exact, "a cap is undone")
        self.expect(version > told.version, exact, "a version goes back")
        self.expect(version > self.in_run.get((run, row.id), NEW_NUMBER), True, "a version goes back within a run")
        self.in_run[run, row.id] = version
        self.expect(version > (request.version or NEW_NUMBER), True, "a follower gets no higher version")
        if shown := request.receipt and request.receipt.row:
            self.expect(row.end >= shown.end, True, "a receipt's end is ignored")
            self.expect(row.cap >= shown.cap, True, "a receipt's cap is ignored")
        self.expect(not request.stops_any or bool(row.end), True, "a stop has no effect")
        dead = told.dead_caps | ({told.cap} - {cap} if exact else set())
        if request.kind == "cap" and not ended:
            self.expect(cap not in self.earlier_caps[request.value], exact, "a cap has no effect")
            dead |= self.earlier_caps[request.value]
            self.done_caps.add(request.value)
        self.done_caps.add(cap)
        has_ended = bool(row.end) or (told.has_ended and not told.was_abandoned)
        highest = max(told.version, version)
        self.told[row.id] = Told(row.name, has_ended or ended, cap, dead, highest, ended and not has_ended)
