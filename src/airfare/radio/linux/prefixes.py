"""The prefixes that belong to the mesh, even while no route leads to them.

When a gateway loses its route to a household, the household's address matches only the default route, just as an
address on the internet does. A private address gives that away. For a public one, only the configuration or
memory can.
"""

import contextlib
from collections.abc import Iterable
from ipaddress import ip_network
from pathlib import Path

from airfare.model.households import Households
from airfare.radio.linux.kernel import Address, Network
from airfare.radio.linux.saving import SavedFile

MAX_PREFIXES = 16_384  # beyond this, those that have been without a route for longest are forgotten


class MeshPrefixes(SavedFile):
    def __init__(self, path: Path | None = None, configured: Iterable[str] = ()) -> None:
        """They are saved at `path`, since a household may stay cut off while its gateway restarts."""
        super().__init__(path)
        self.are_listed = True  # whether the operator has said which they are, so that all others are the internet's
        self.configure(configured, Households())
        self._learned: dict[Network, None] = {}  # the most lately routed last
        self._lengths: set[tuple[int, int]] = set()  # with their IP versions
        with contextlib.suppress(OSError):
            for line in path.read_text(errors="replace").split() if path else ():
                with contextlib.suppress(ValueError):
                    self.learn([ip_network(line)])
        self._unsaved.clear()

    def configure(self, prefixes: Iterable[str], households: Households) -> None:
        self._configured, self._households = [ip_network(each, strict=False) for each in prefixes], households

    def is_configured(self, address: Address) -> bool:
        return address in self._households or any(address in each for each in self._configured)

    def __contains__(self, address: Address) -> bool:
        around = (
            ip_network((address, length), False) for version, length in self._lengths if version == address.version
        )
        return any(each in self._learned for each in around) or self.is_configured(address)

    @property
    def learned(self) -> list[Network]:
        """The most lately routed come last."""
        return list(self._learned)

    def learn(self, prefixes: Iterable[Network]) -> None:
        for prefix in prefixes:
            if prefix not in self._learned:
                self._unsaved.set()
            self._learned.pop(prefix, None)
            self._learned[prefix] = None
            self._lengths.add((prefix.version, prefix.prefixlen))
        for prefix in list(self._learned)[:-MAX_PREFIXES] if len(self._learned) > MAX_PREFIXES else ():
            del self._learned[prefix]

    def _lines(self) -> Iterable[object]:
        return self.learned
