"""The tag of each relay that we know. It is the hash of the relay's name, unless a clash made it take a random one."""

from random import Random
from typing import Annotated

from msgspec import DecodeError, Meta, msgpack

from airfare.protocol.disk import Disk
from airfare.protocol.wire import tag_of

DISK_KEY = "tags"
MAX_SAVED = 256

_decode = msgpack.Decoder(dict[str, Annotated[int, Meta(gt=0, lt=2**32)]]).decode


class Tags:
    """It outlasts the relay's epochs. A disk that has lost it costs only time, since every proof gives the tag."""

    def __init__(self, disk: Disk | None = None) -> None:
        self.older: set[str] = set()  # the neighbours that run 1.0.0, which knows a relay only by its name's hash
        self._disk = disk
        try:
            self._random = _decode(disk.image.get(DISK_KEY, b"\x80")) if disk else {}
        except DecodeError as error:
            raise ValueError(f"the tags are damaged: {error}") from None

    def of(self, name: str) -> int:
        return self._random.get(name) or tag_of(name)

    def is_random(self, name: str) -> bool:
        return name in self._random

    def draw(self, name: str, rng: Random) -> None:
        self.set(name, rng.randrange(1, 2**32))

    def set(self, name: str, tag: int) -> None:
        self._random.pop(name, None)
        if tag != tag_of(name):
            self._random[name] = tag
        if self._disk:
            self._disk.put(DISK_KEY, dict([*self._random.items()][-MAX_SAVED:]) or None)
