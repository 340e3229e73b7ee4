"""Remembers a digest of each neighbour's partners, by which a steward can tell that it has found them all."""

from msgspec import DecodeError, msgpack

from airfare.protocol.clock import Alarm, Clock
from airfare.protocol.constants import MAX_PEERS, ROUND_TRIP_S
from airfare.protocol.disk import Disk

_decode = msgpack.Decoder(list[tuple[int, int, int]]).decode


class PartnerDigests:
    """A saved digest may come from an old disk, so one is used only where links never change, as in an emulation."""

    def __init__(self, clock: Clock, disk: Disk) -> None:
        self.links_never_change = False
        self._disk = disk
        try:
            self._saved = {
                (channel, tag): digest for channel, tag, digest in _decode(disk.image.get("partners", b"\x90"))
            }
        except DecodeError as error:
            raise ValueError(f"the neighbours' partners are damaged: {error}") from None
        self._heard: dict[tuple[int, int], int] = {}
        self._alarm = Alarm(clock, self._save)

    def of(self, channel: int, tag: int) -> int | None:
        return self._heard.get((channel, tag), self._saved.get((channel, tag)) if self.links_never_change else None)

    def set(self, channel: int, tag: int, digest: int) -> None:
        self._heard[channel, tag] = digest
        if self.links_never_change and self._saved.get((channel, tag)) != digest:
            self._alarm.within(ROUND_TRIP_S)

    def _save(self) -> None:
        self._saved = dict(list((self._saved | self._heard).items())[-MAX_PEERS:])
        self._disk.put("partners", [(*key, digest) for key, digest in self._saved.items()])
