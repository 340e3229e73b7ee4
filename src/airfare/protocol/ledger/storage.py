"""The copies on a relay's disk: that of its own ledger, and those that it keeps for its neighbours."""

from collections.abc import KeysView
from random import Random
from urllib.parse import quote, unquote

from msgspec import DecodeError, msgpack

from airfare.protocol.disk import Disk
from airfare.protocol.encoding import Serial, Value
from airfare.protocol.ledger import migration
from airfare.protocol.ledger.facts import Copy, Fact
from airfare.protocol.ledger.streams import Trace

FOLDER, TRACE = "copy/", "trace"


class Label(Value, frozen=True, tag=9):
    """Gives a copy its id, for as long as it stays in the store in which it was written."""

    copy: Serial
    disk: int


_decode = msgpack.Decoder(Fact | Label).decode


class Copies:
    def __init__(self, name: str, disk: Disk, disk_id: int, rng: Random) -> None:
        """A store with another `disk_id` has been restored. Its copies keep their facts, but not their votes.

        Raises ValueError if the disk is damaged.
        """
        self.disk, self._disk_id, self._rng = disk, disk_id, rng
        self._by_home: dict[str, Copy] = {}
        self._labelled: set[str] = set()
        self.is_restored = False
        try:
            self.trace = msgpack.decode(disk.image.get(TRACE, b"\x90"), type=Trace)
            self._load()
            old_copies = migration.take_old_copies(disk, name)
        except DecodeError as error:
            raise ValueError(f"a ledger is damaged: {error}") from None
        if name not in self._labelled and TRACE in disk.image:
            # A restored copy does not show that this box was serving.
            self.trace = Trace(self.trace.uptime, skew=self.trace.skew)
            disk.put(TRACE, self.trace)  # with the new label, or the next start would believe the old trace
        for home, facts in old_copies.items():
            self._by_home.setdefault(home, Copy(migration.first_copy(name)))
            for fact in facts:
                self._by_home[home].add(fact)
        for home in self._by_home:
            self.save(home)

    @property
    def homes(self) -> KeysView[str]:
        return self._by_home.keys()

    def of(self, home: str) -> Copy:
        if home not in self._by_home:
            self._by_home[home] = Copy(self._rng.getrandbits(52))
        return self._by_home[home]

    def save(self, home: str) -> None:
        """Hands a copy's changes to the disk, which writes them in one transaction."""
        copy, folder = self._by_home[home], f"{FOLDER}{quote(home, safe='')}/"
        if home not in self._labelled:
            self._labelled.add(home)
            self.disk.put(f"{folder}label", Label(copy.id, self._disk_id))
        for key, fact in copy.unsaved.items():
            self.disk.put_through(folder + key, fact)
        copy.unsaved.clear()

    def _load(self) -> None:
        image = self.disk.image
        for key in sorted(
            (key for key in image if key.startswith(FOLDER)), key=lambda key: key.split("/")[2:3] == ["row"]
        ):
            copy, value = self.of(home := unquote(key.split("/")[1])), _decode(image[key])
            if not isinstance(value, Label):
                copy.add(value)
                copy.unsaved.clear()
                del image[key]
            elif value.disk == self._disk_id:
                copy.id = value.copy
                self._labelled.add(home)
            else:
                self.is_restored = True
