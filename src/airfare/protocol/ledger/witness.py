"""Keeps replicas of neighbours' ledgers, and reports to each home what is on our disk."""

from msgspec.structs import replace

from airfare.protocol.constants import MAX_SHELVES
from airfare.protocol.disk import Disk, Shelf
from airfare.protocol.ledger.feeds import MANIFEST, RECALL, REPORT, put_sessions, sessions_in
from airfare.protocol.transport.feed import Urgency
from airfare.protocol.transport.message import Topic
from airfare.protocol.transport.peer import Peer
from airfare.protocol.wire import DiskState, Manifest, Report


def accept(stored: Manifest, offered: Manifest) -> Manifest:
    """What a witness keeps: the newer version, and the higher fence."""
    newer = offered if offered.version > stored.version else stored
    return replace(newer, fence=max(stored.fence, offered.fence))


class Witness:
    def __init__(self, disk: Disk, shelves: dict[str, Shelf]) -> None:
        self._disk, self._shelves = disk, shelves
        self._unsynced: dict[Peer, None] = {}  # homes that wait for our disk, in a repeatable order

    def on_restart(self, home: Peer) -> None:
        """What we told its last life may be about to be overtaken by a write that is under way."""
        home.lane(Topic.COPY).feed.drop(REPORT, Urgency.LAZY)
        self.report(home)

    def on_ledger(self, home: Peer) -> None:
        replica = home.lane(Topic.LEDGER).replica
        offered = replica.entries.get(MANIFEST)
        if replica.exact and isinstance(offered, Manifest) and self._has_room(home):
            shelf = self._shelves.setdefault(home.name, Shelf(self._disk, home.name))
            kept = accept(shelf.manifest, offered)
            if kept.version != shelf.manifest.version:
                shelf.set_sessions(sessions_in(replica))
            shelf.set_manifest(kept)
        self.report(home)

    def on_failed_write(self) -> None:
        """Tells the homes that wait for our disk, so that they can find another witness."""
        for home in self._unsynced:
            self._send(home, self._shelf_of(home).manifest, DiskState.FAILING)

    def report(self, home: Peer) -> None:
        shelf, feed = self._shelf_of(home), home.lane(Topic.COPY).feed
        manifest = shelf.manifest
        recalled = RECALL in home.lane(Topic.LEDGER).replica.entries
        if not self._disk.synced and (recalled or REPORT not in feed.entries):
            # A recovery does not wait for our disk, which may be slow or full.
            self._send(home, manifest, DiskState.FAILING if self._disk.failing else DiskState.WRITING)

        def synced() -> None:
            if manifest == shelf.manifest:
                self._unsynced.pop(home, None)
            self._send(home, manifest, DiskState.SYNCED if self._has_room(home) else DiskState.FAILING)

        self._unsynced[home] = None
        self._disk.when_synced(home, synced)

    def _send(self, home: Peer, manifest: Manifest, disk: DiskState) -> None:
        """The sessions go with it if the home has asked for them, and they are still those of this version."""
        shelf, feed = self._shelf_of(home), home.lane(Topic.COPY).feed
        recalled = RECALL in home.lane(Topic.LEDGER).replica.entries
        with_sessions = recalled and manifest.version == shelf.manifest.version
        put_sessions(feed, shelf.sessions if with_sessions else {})
        feed.put(Report(manifest, disk, with_sessions), Urgency.PROMPT)

    def _shelf_of(self, home: Peer) -> Shelf:
        return self._shelves.get(home.name) or Shelf(self._disk, home.name)

    def _has_room(self, home: Peer) -> bool:
        return home.name in self._shelves or len(self._shelves) < MAX_SHELVES
