"""Keeps the streams that only a copy past a gap had, on the home's own disk, until their followers come."""

from collections.abc import Iterable

from airfare.model.stream import Version
from airfare.protocol.disk import Disk, StoredLedger, load_stored_ledgers
from airfare.protocol.ledger import gaps
from airfare.protocol.wire import Gap, Manifest, Saved

FOLDER = "missed/"


class MissedStarts:
    """Only the newest such copy counts, since it may have the stop of a stream that an earlier one still runs."""

    def __init__(self, disk: Disk, home: str) -> None:
        self._stored = load_stored_ledgers(disk, FOLDER).get(home, StoredLedger(disk, home, FOLDER))
        self._by_name = {saved.stream.name: saved for saved in self._stored.sessions.values()}

    def newest(self, gap: Gap) -> Version:
        """Returns the version up to which the commits that were missed at this gap have been read."""
        stored = self._stored.manifest
        return stored.version if gaps.is_among(gap, stored.gaps) else gap.after

    def keep(self, gap: Gap, copy: Manifest, starts: Iterable[Saved]) -> None:
        self._store(Manifest(version=copy.version, gaps=(gap,)), starts if gap.is_open else ())

    def get(self, name: str, ours: Saved | None, own: Manifest) -> Saved | None:
        gap = next((gap for gap in own.gaps if gap.is_open and gaps.is_among(gap, self._stored.manifest.gaps)), None)
        saved = self._by_name.get(name)
        return saved if saved and gap and gaps.is_missed(saved, ours, gap) else None

    def forget(self) -> None:
        self._store(self._stored.manifest, ())

    def _store(self, manifest: Manifest, starts: Iterable[Saved]) -> None:
        self._by_name = {saved.stream.name: saved for saved in starts}
        self._stored.set_sessions({saved.slot: saved for saved in self._by_name.values()})
        self._stored.set_manifest(manifest)
