"""One relay. Give it an input, then `poll` it; and poll it again at its `deadline`."""

from collections.abc import Mapping, Sequence
from random import Random

from airfare.model.status import RelayStatus, Session
from airfare.model.stream import Request
from airfare.protocol.ports import NextHop, Output, Survey


class Relay:
    deadline: float
    """When to poll next, if nothing comes in. Valid after each poll."""

    def __init__(
        self,
        name: str,
        *,
        now: float,
        rng: Random,
        keys: Sequence[bytes],
        saved: Mapping[str, bytes],
        next_hop: NextHop,
        trust_disk: bool = False,
    ) -> None:
        """`now` never goes back, and runs on through a pause. `rng` must differ at every start.

        The first of the `keys` signs, and any of them verifies. `saved` is the whole disk; ValueError says that it
        is damaged. `trust_disk` vouches that it is current, as it is on the day a mesh is founded.
        """
        raise NotImplementedError

    def survey(self, now: float, survey: Survey) -> None:
        raise NotImplementedError

    def receive(self, now: float, datagram: bytes) -> None:
        raise NotImplementedError

    def request(self, now: float, ticket: int, request: Request) -> None:
        """Answered within 10 s, with `unavailable` if need be."""
        raise NotImplementedError

    def written(self, now: float, ok: bool) -> None:
        raise NotImplementedError

    def rekey(self, keys: Sequence[bytes]) -> None:
        raise NotImplementedError

    def poll(self, now: float) -> list[Output]:
        raise NotImplementedError

    @property
    def ready(self) -> bool:
        raise NotImplementedError

    @property
    def price_total(self) -> float:
        raise NotImplementedError

    def sessions(self) -> list[Session] | None:
        """Those that ended lately too. None until it is ready."""
        raise NotImplementedError

    def status(self) -> RelayStatus:
        raise NotImplementedError
