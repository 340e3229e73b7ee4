"""A home's sessions, kept on its own disk and on its witnesses'.

The home is the only writer, so there is no consensus to reach; but it cannot tell an old disk from a current one. After
every start it *recalls* the newest version from a quorum, *fences* off a new incarnation there, and writes that version
back under it. Only then does it answer.
"""

from collections.abc import Callable, Iterable
from enum import Enum, auto

from msgspec.structs import replace

from airfare.model.stream import Version
from airfare.protocol.clock import Alarm
from airfare.protocol.constants import DISMISS_S, WITNESSES
from airfare.protocol.disk import Disk, Shelf
from airfare.protocol.ledger.witness import RECALL, manifest_in, sessions_in
from airfare.protocol.transport.feed import Urgency
from airfare.protocol.transport.peers import Peer, Peers
from airfare.protocol.wire import Kind, Manifest, Recall, Saved, Topic


class Phase(Enum):
    RECALLING = auto()
    BLANK = auto()  # nothing was ever saved, so there is nothing to fence until something is
    FENCING = auto()
    WRITING = auto()


def write_quorum(witnesses: int) -> int:
    """One of one, one of two, two of three: with the home's own, at least two disks."""
    return (witnesses + 1) // 2


def read_quorum(witnesses: int) -> int:
    return witnesses + 1 - write_quorum(witnesses)


class Ledger:
    def __init__(
        self, peers: Peers, disk: Disk, shelf: Shelf, trust_disk: bool, on_progress: Callable[[], None]
    ) -> None:
        self._peers, self._disk, self._shelf, self._trust_disk = peers, disk, shelf, trust_disk
        self._on_progress = on_progress
        self.phase = Phase.RECALLING
        self.ready = False
        self.sessions: dict[int, Saved] = {}
        self.manifest = Manifest()
        self.committed: Version = (0, 0)
        self._synced = Manifest()  # on our own disk
        self._holders: dict[Peer, None] = {}  # witnesses, and all others that have a copy, so that none goes stale
        self._lost_at: dict[str, float] = {}  # of witnesses that are out of reach
        self._alarm = Alarm(peers.clock, self._advance)

    @property
    def incarnation(self) -> int:
        return self.manifest.fence

    def resume(self, old: "Ledger") -> None:
        """Goes on from before a pause. Memory, unlike a disk, cannot be old, so there is nothing to recall."""
        self.phase, self.ready, self.committed = old.phase, True, old.committed
        self.sessions, self.manifest = old.sessions, old.manifest
        if self.phase is Phase.WRITING:
            self._write(self.manifest)

    def wake(self) -> None:
        """A neighbour has said something, or has come or gone."""
        self._alarm.within(0)

    def prepare(self) -> None:
        """Something is about to be saved."""
        if self.phase is Phase.BLANK:
            self._fence(self.manifest)
            self.wake()

    def put(self, slot: int, saved: Saved | None) -> Version:
        """It is safe once `committed` has reached the version returned."""
        self.prepare()
        if saved:
            self.sessions[slot] = saved
        else:
            del self.sessions[slot]
        if self.phase is Phase.FENCING:
            return self.incarnation, 1
        self._shelf.set_session(slot, saved)
        for peer in self._holders:
            feed = peer.lane(Topic.LEDGER).feed
            feed.put(saved, Urgency.PROMPT) if saved else feed.drop((Kind.SAVED, 0, slot), Urgency.PROMPT)
        self._write(self.manifest)
        return self.manifest.version

    def _advance(self) -> None:
        if self.phase is Phase.RECALLING:
            self._recall()
        if self.phase is Phase.WRITING:
            self._outbid()
        if self.phase is Phase.FENCING:
            self._await_fence()
        if self.phase is Phase.WRITING:
            self._commit()
            self._review()
            self._enlist(peer for peer in self._peers if (copy := _testimony(peer)) and copy.version > (0, 0))
            self._signpost()

    def _recall(self) -> None:
        answers = {peer: copy for peer in self._peers if peer.alive and (copy := _testimony(peer))}
        copies = [self._shelf.manifest, *answers.values()]
        newest = max(copies, key=lambda copy: copy.version)
        if not self._heard_enough(newest, answers):
            return
        sessions: dict[int, Saved] | None = self._shelf.sessions
        if newest.version > self._shelf.manifest.version:
            sessions = self._fetch([peer for peer, copy in answers.items() if copy.version == newest.version])
        if sessions is None:
            return
        for peer in self._peers:
            if lane := peer.lanes.get((Topic.LEDGER, 0)):
                lane.feed.drop(RECALL, Urgency.LAZY)
        self.sessions = dict(sessions)
        self.manifest = replace(newest, fence=max(copy.fence for copy in copies), full=False, unsynced=False)
        if newest.version > (0, 0):
            self._fence(replace(self.manifest, witnesses=(), former=()) if self._trust_disk else self.manifest)
        else:
            self.phase, self.ready = Phase.BLANK, True
            self._on_progress()

    def _heard_enough(self, newest: Manifest, answers: dict[Peer, Manifest]) -> bool:
        """Silence never means that nothing was saved."""
        linked, answered = [peer for peer in self._peers if peer.link], {peer.name for peer in answers}
        waiting = {peer.name for peer in linked if peer.alive} - answered
        if self._trust_disk:
            return not waiting
        if not newest.witnesses:
            signposted = [name for copy in answers.values() for name in copy.witnesses]
            return bool(linked) and answered.issuperset([*signposted, *(peer.name for peer in linked)])
        return waiting.isdisjoint(newest.witnesses) and all(
            len(answered.intersection(names)) >= read_quorum(len(names)) for names in _lists(newest)
        )

    def _fetch(self, holders: list[Peer]) -> dict[int, Saved] | None:
        for peer in holders:
            peer.lane(Topic.LEDGER).feed.put(Recall(), Urgency.PROMPT)
            replica, copy = peer.lane(Topic.COPY).replica, _testimony(peer)
            if replica.exact and copy and copy.full:
                return sessions_in(replica)
        return None

    def _fence(self, manifest: Manifest) -> None:
        self.phase, self.manifest = Phase.FENCING, replace(manifest, fence=manifest.fence + 1)

    def _outbid(self) -> None:
        """Neighbours that were given up for lost may come back with a higher version, which a recall would prefer."""
        copies = [copy for peer in self._peers if (copy := _testimony(peer)) and copy.version > self.manifest.version]
        if copies:
            self._holders.clear()
            self._fence(replace(self.manifest, fence=max(self.incarnation, *(copy.version[0] for copy in copies))))

    def _await_fence(self) -> None:
        if self.manifest.version == (0, 0) or self._trust_disk:
            staying = [name for name in self.manifest.witnesses if self._reachable(name)]
            self.manifest = replace(self.manifest, witnesses=self._filled(staying))
        lists = _lists(self.manifest)
        for peer in self._named(name for names in lists for name in names):
            peer.lane(Topic.LEDGER).feed.put(Manifest(self.incarnation), Urgency.PROMPT)
        if lists and all(self._agreed(names).fence >= self.incarnation for names in lists):
            self.phase = Phase.WRITING
            self._shelf.set_sessions(self.sessions)
            self._write(replace(self.manifest, version=(self.incarnation, 0)))

    def _write(self, manifest: Manifest) -> None:
        written = self.manifest = replace(manifest, version=(self.incarnation, manifest.version[1] + 1))
        self._shelf.set_manifest(written)
        for peer in self._holders:
            peer.lane(Topic.LEDGER).feed.put(replace(written, full=True), Urgency.PROMPT)
        self._enlist(self._named((*written.witnesses, *written.former)))

        def synced() -> None:
            self._synced = written
            self.wake()

        self._disk.when_synced(self, synced)

    def _enlist(self, peers: Iterable[Peer]) -> None:
        for peer in peers:
            if peer not in self._holders:
                self._holders[peer] = None
                feed = peer.lane(Topic.LEDGER).feed
                for slot in [slot for kind, _, slot in feed.entries if kind == Kind.SAVED]:
                    if slot not in self.sessions:  # forgotten during a second fence
                        feed.drop((Kind.SAVED, 0, slot), Urgency.PROMPT)
                for saved in self.sessions.values():
                    feed.put(saved, Urgency.PROMPT)
                feed.put(replace(self.manifest, full=True), Urgency.PROMPT)

    def _signpost(self) -> None:
        """Other neighbours keep our witnesses' names: a radio that has just started knows of none that are off."""
        signpost = Manifest(witnesses=self.manifest.witnesses)
        for peer in self._peers:
            if peer.link and peer not in self._holders:
                peer.lane(Topic.LEDGER).feed.put(signpost, Urgency.LAZY)

    def _commit(self) -> None:
        version = min(self._synced.version, *(self._agreed(names).version for names in _lists(self.manifest)))
        if version > max(self.committed, (self.incarnation, 0)):
            self.committed, self.ready = version, True
            self._on_progress()

    def _review(self) -> None:
        """Replaces witnesses that are out of reach, with one write that both lists must take."""
        manifest, now = self.manifest, self._peers.clock.now
        if self.committed < manifest.version:
            return
        if manifest.former:
            self._write(replace(manifest, former=()))
            return
        lost = [name for name in manifest.witnesses if not self._reachable(name)]
        self._lost_at = {name: self._lost_at.get(name, now) for name in lost}
        witnesses = self._filled([name for name in manifest.witnesses if name not in lost])
        hoped_for = [name for name in lost if now < self._lost_at[name] + DISMISS_S]
        witnesses = (*witnesses, *hoped_for)[:WITNESSES]
        quorate = len(manifest.witnesses) - len(lost) >= write_quorum(len(manifest.witnesses))
        if quorate and set(witnesses) != set(manifest.witnesses):
            self._write(replace(manifest, witnesses=witnesses, former=manifest.witnesses))
        for name in hoped_for:
            self._alarm.by(self._lost_at[name] + DISMISS_S)

    def _filled(self, witnesses: list[str]) -> tuple[str, ...]:
        """Makes up the number from the neighbours with the best links."""
        others = [peer for peer in self._peers if peer.linked and peer.epoch and peer.name not in witnesses]
        others.sort(key=lambda peer: -peer.link.kbps if peer.link else 0)
        return (*witnesses, *(peer.name for peer in others))[:WITNESSES]

    def _reachable(self, name: str) -> bool:
        return any(peer.linked for peer in self._named([name]))

    def _named(self, names: Iterable[str]) -> list[Peer]:
        return [self._peers.meet(name) for name in names]

    def _agreed(self, witnesses: tuple[str, ...]) -> Manifest:
        """The fence and the version that a write quorum has reached."""
        copies = [_testimony(peer) or Manifest() for peer in self._named(witnesses)]
        copies = [Manifest() if copy.unsynced else copy for copy in copies]
        quorum = write_quorum(len(copies))
        return Manifest(
            sorted(copy.fence for copy in copies)[-quorum], sorted(copy.version for copy in copies)[-quorum]
        )


def _testimony(peer: Peer) -> Manifest | None:
    lane = peer.lanes.get((Topic.COPY, 0))
    return manifest_in(lane.replica) if lane else None


def _lists(manifest: Manifest) -> list[tuple[str, ...]]:
    return [names for names in (manifest.witnesses, manifest.former) if names]
