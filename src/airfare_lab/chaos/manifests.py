"""Notes the manifests on every relay's disk, so that the judge knows whom a home had named as voters."""

from functools import partial

from msgspec import msgpack

from airfare.protocol.wire import Manifest
from airfare_lab.audit.signal import INSTANT_S
from airfare_lab.simulator import Simulation


class Manifests:
    def __init__(self, simulation: Simulation) -> None:
        self._history: dict[str, list[tuple[float, dict[str, bytes]]]] = {name: [] for name in simulation.hosts}
        for name, host in simulation.hosts.items():
            host.disk.on_change = partial(self._note, name)

    def at(self, t: float, relay: str, home: str) -> Manifest:
        """Returns the manifest of a home's ledger that was on a relay's disk at that time."""
        stored = next((stored for since, stored in reversed(self._history[relay]) if since <= t + INSTANT_S), {})
        data = stored.get(f"ledger/{home}/manifest")
        return msgpack.decode(data, type=Manifest) if data else Manifest()

    def _note(self, relay: str, t: float, saved: dict[str, bytes]) -> None:
        self._history[relay].append((t, {key: data for key, data in saved.items() if key.endswith("/manifest")}))
