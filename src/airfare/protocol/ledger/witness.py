"""Keeps copies of neighbours' ledgers, and tells each home what is safely on our disk."""

from msgspec.structs import replace

from airfare.protocol.constants import MAX_SHELVES
from airfare.protocol.disk import Disk, Shelf
from airfare.protocol.transport.feed import Replica, Urgency
from airfare.protocol.transport.peers import Peer
from airfare.protocol.wire import Kind, Manifest, Saved, Topic

MANIFEST = (Kind.MANIFEST, 0, 0)
RECALL = (Kind.RECALL, 0, 0)


def manifest_in(replica: Replica) -> Manifest | None:
    manifest = replica.entries.get(MANIFEST)
    return manifest if isinstance(manifest, Manifest) else None


def sessions_in(replica: Replica) -> dict[int, Saved]:
    return {entry.slot: entry for entry in replica.entries.values() if isinstance(entry, Saved)}


class Witness:
    def __init__(self, disk: Disk, shelves: dict[str, Shelf]) -> None:
        self._disk, self._shelves = disk, shelves

    def on_restart(self, home: Peer) -> None:
        """What we told its last life may be about to be overtaken by a write that is under way."""
        home.lane(Topic.COPY).feed.drop(MANIFEST, Urgency.LAZY)
        self.testify(home)

    def on_ledger(self, home: Peer) -> None:
        replica = home.lane(Topic.LEDGER).replica
        has_room = home.name in self._shelves or len(self._shelves) < MAX_SHELVES
        if has_room and replica.exact and (offered := manifest_in(replica)):
            shelf = self._shelves.setdefault(home.name, Shelf(self._disk, home.name))
            stored = shelf.manifest
            if offered.full and offered.version > stored.version:
                shelf.set_sessions(sessions_in(replica))
                stored = replace(offered, full=False)
            elif offered.witnesses and stored.version == (0, 0):
                stored = Manifest(witnesses=offered.witnesses)
            shelf.set_manifest(replace(stored, fence=max(shelf.manifest.fence, offered.fence)))
        self.testify(home)

    def testify(self, home: Peer) -> None:
        shelf, feed = self._shelves.get(home.name), home.lane(Topic.COPY).feed
        recalled = RECALL in home.lane(Topic.LEDGER).replica.entries
        manifest = replace(shelf.manifest if shelf else Manifest(), full=recalled)
        sessions = list(shelf.sessions.values()) if shelf and recalled else []

        def tell(unsynced: bool = False) -> None:
            for key in feed.entries.keys() - {MANIFEST} - {saved.key for saved in sessions}:
                feed.drop(key, Urgency.LAZY)
            for saved in sessions:
                feed.put(saved, Urgency.PROMPT)
            feed.put(replace(manifest, unsynced=unsynced), Urgency.PROMPT)

        if not self._disk.synced and (recalled or MANIFEST not in feed.entries):
            tell(unsynced=True)  # a recall does not wait for our disk, which may be full
        self._disk.when_synced(home, tell)
