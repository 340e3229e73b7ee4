"""Keeps copies of neighbours' ledgers, and tells each home what is safely on our disk."""

from msgspec.structs import replace

from airfare.protocol.constants import MAX_SHELVES
from airfare.protocol.disk import Disk, Shelf
from airfare.protocol.letters.feed import Haste, Mirror
from airfare.protocol.letters.peers import Peer
from airfare.protocol.wire import Kind, Manifest, Saved, Topic

MANIFEST = (Kind.MANIFEST, 0, 0)
RECALL = (Kind.RECALL, 0, 0)


def manifest_in(mirror: Mirror) -> Manifest | None:
    manifest = mirror.entries.get(MANIFEST)
    return manifest if isinstance(manifest, Manifest) else None


def sessions_in(mirror: Mirror) -> dict[int, Saved]:
    return {entry.slot: entry for entry in mirror.entries.values() if isinstance(entry, Saved)}


class Witness:
    def __init__(self, disk: Disk, shelves: dict[str, Shelf]) -> None:
        self._disk, self._shelves = disk, shelves

    def on_restart(self, home: Peer) -> None:
        """What we told its last life may be about to be overtaken by a write that is under way."""
        home.lane(Topic.COPY).feed.drop(MANIFEST, Haste.LAZY)
        self.testify(home)

    def on_ledger(self, home: Peer) -> None:
        mirror = home.lane(Topic.LEDGER).mirror
        has_room = home.name in self._shelves or len(self._shelves) < MAX_SHELVES
        if has_room and mirror.exact and (offered := manifest_in(mirror)):
            shelf = self._shelves.setdefault(home.name, Shelf(self._disk, home.name))
            stored = shelf.manifest
            if offered.full and offered.version > stored.version:
                shelf.set_sessions(sessions_in(mirror))
                stored = replace(offered, full=False)
            elif offered.witnesses and stored.version == (0, 0):
                stored = Manifest(witnesses=offered.witnesses)
            shelf.set_manifest(replace(stored, fence=max(shelf.manifest.fence, offered.fence)))
        self.testify(home)

    def testify(self, home: Peer) -> None:
        shelf, feed = self._shelves.get(home.name), home.lane(Topic.COPY).feed
        recalled = RECALL in home.lane(Topic.LEDGER).mirror.entries
        manifest = replace(shelf.manifest if shelf else Manifest(), full=recalled)
        sessions = list(shelf.sessions.values()) if shelf and recalled else []

        def tell(unsynced: bool = False) -> None:
            for key in feed.entries.keys() - {MANIFEST} - {saved.key for saved in sessions}:
                feed.drop(key, Haste.LAZY)
            for saved in sessions:
                feed.put(saved, Haste.PROMPT)
            feed.put(replace(manifest, unsynced=unsynced), Haste.PROMPT)

        if not self._disk.synced and (recalled or MANIFEST not in feed.entries):
            tell(unsynced=True)  # a recall does not wait for our disk, which may be full
        self._disk.when_synced(home, tell)
