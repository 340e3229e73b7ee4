"""Ubiquiti's radios, by SNMP version 1, which all of them have.

The objects are those of UBNT-AirMAX-MIB, UBNT-AirFIBER-MIB and UBNT-AFLTU-MIB. A walk takes a round trip for each
value, so it only finds the stations now and then. Each poll asks for their values in a few requests.
"""

import asyncio
import math
import time
from collections import deque
from collections.abc import Awaitable, Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from functools import partial
from typing import Any, NamedTuple

from airfare.telemetry.readings import MOST_STATIONS, Peer, Reading, Unreadable, address_in, positive, read_credentials
from airfare.telemetry.settings import Make, PolledRadio

PORT = 161
ANSWER_S, TRIES = 1.5, 4  # A full link loses datagrams, and that is when its figure matters.
WALK_EVERY_S = 60.0
RETURN_S = 120.0  # for which it walks at every poll while half of the stations are gone, as after a change of channel
VALUES_AT_ONCE = 12  # The answer then fits the 484 bytes that every agent must be able to send.
UBIQUITI = "1.3.6.1.4.1.41112.1"


class Model(NamedTuple):
    """Columns of a family's tables, below `UBIQUITI`. The first three have a row for each peer."""

    down: str
    up: str
    address: str
    pulse: str
    mhz: str
    airtime: str | None = None  # in thousandths
    unit_kbps: float = 1
    knows_direction: bool = True


MODELS = {
    # This MIB calls a transmit capacity the uplink's, at either end. So the larger figure is taken for both directions.
    Make.AIRMAX: [Model("4.7.1.17", "4.7.1.18", "4.7.1.10", "4.7.1.15", "4.1.1.4", "4.6.1.7", knows_direction=False)],
    Make.AIRFIBER: [
        Model("10.1.4.1.3", "10.1.4.1.4", "10.1.4.1.25", "10.1.5.2", "10.1.2.2"),
        Model("3.2.1.6", "3.2.1.5", "3.2.1.46", "3.2.1.38", "3.1.1.5", unit_kbps=0.001),
    ],
}


class SnmpSource:
    def __init__(self, radio: PolledRadio) -> None:
        self._radio, self._model = radio, MODELS[radio.kind][0]
        self._session: Any = None
        self._oids: list[str] = []
        self._walk_at = -math.inf
        self._stations: deque[tuple[float, int]] = deque()  # how many each recent walk has found

    async def read(self) -> Reading:
        try:
            from gufo.snmp import SnmpError
        except ImportError:
            raise Unreadable("SNMP needs the extra `radios`. In a clone: pip install '.[radios]'") from None
        try:
            return self._reading(await self._values())
        except TimeoutError:
            raise Unreadable("it does not answer SNMP. Check its address and its community") from None
        except (SnmpError, ValueError, RuntimeError):
            raise Unreadable("its answer to SNMP cannot be understood") from None

    async def aclose(self) -> None:
        self._session = None

    async def _values(self) -> dict[str, object]:
        """In version 1, a request gets no value at all if one of its stations has left."""
        walk_at, self._walk_at = self._walk_at, -math.inf  # After any failure, it connects and walks anew.
        if time.monotonic() < walk_at:
            values: dict[str, object] = {}
            for first in range(0, len(self._oids), VALUES_AT_ONCE):
                values |= await _retried(partial(self._session.get_many, self._oids[first : first + VALUES_AT_ONCE]))
            if len(values) == len(self._oids):
                self._walk_at = walk_at
                return values
        for model in MODELS[self._radio.kind]:
            columns = filter(None, (model.down, model.up, model.address, model.pulse, model.mhz, model.airtime))
            downs, *others = await self._walk_together(list(columns))
            if downs:
                values = {oid: value for column in (downs, *others) for oid, value in column.items()}
                self._model, self._oids, self._walk_at = model, list(values), self._next_walk_at(len(downs))
                return values
        raise Unreadable(f"it gives no capacity: it has no station, or is not of the kind {self._radio.kind}")

    def _next_walk_at(self, stations: int) -> float:
        """The first stations to come back may be the slowest, and a sector is held to the best that is known."""
        self._stations.append((now := time.monotonic(), stations))
        while now > self._stations[0][0] + WALK_EVERY_S + RETURN_S:
            self._stations.popleft()
        return now if 2 * stations <= max(count for _, count in self._stations) else now + WALK_EVERY_S

    async def _walk_together(self, columns: Sequence[str]) -> list[dict[str, object]]:
        """One after another, a large sector's would take longer than a reading counts. Each needs its own session."""
        self._session, *_ = sessions = [await self._connect() for _ in columns]
        walks = [asyncio.create_task(_walk(*each)) for each in zip(sessions, columns, strict=True)]
        try:
            return await asyncio.gather(*walks)
        finally:
            for walk in walks:
                walk.cancel()

    async def _connect(self) -> Any:
        from gufo.snmp import SnmpVersion
        from gufo.snmp.aio import SnmpSession

        community = await asyncio.to_thread(read_credentials, self._radio.credentials_file)
        place = self._radio.place
        [(*_, (host, port, *_)), *_] = await asyncio.get_running_loop().getaddrinfo(place.hostname, place.port or PORT)
        return SnmpSession(str(host), int(port), community, version=SnmpVersion.v1, timeout=ANSWER_S)

    def _reading(self, values: Mapping[str, object]) -> Reading:
        def rows(column: str | None) -> dict[str, object]:
            prefix = f"{UBIQUITI}.{column}."
            return {oid.removeprefix(prefix): value for oid, value in values.items() if oid.startswith(prefix)}

        def peers() -> Iterator[Peer]:
            ups, addresses = rows(model.up), rows(model.address)
            for row, down in rows(model.down).items():
                both = [positive(each, model.unit_kbps) for each in (down, ups.get(row))]
                if not model.knows_direction:
                    both = [max(filter(None, both), default=None)] * 2
                address = addresses.get(row)
                yield Peer(address_in(address.decode("latin-1") if isinstance(address, bytes) else address), *both)

        model = self._model
        airtime, mhz = (next(iter(rows(column).values()), None) for column in (model.airtime, model.mhz))
        mhz = mhz if isinstance(mhz, int) and mhz > 0 else None
        return Reading(tuple(peers()), positive(airtime, 0.001), mhz, tuple(rows(model.pulse).values()))


async def _walk(session: Any, column: str) -> dict[str, object]:
    values: dict[str, object] = {}
    rows = session.getnext(f"{UBIQUITI}.{column}")
    while len(values) < MOST_STATIONS and (row := await _retried(lambda: anext(rows, None))):
        if row[0] in values:
            break
        values[row[0]] = row[1]
    return values


async def _retried(ask: Callable[[], Awaitable[Any]]) -> Any:
    for _ in range(TRIES - 1):
        with suppress(TimeoutError):
            return await ask()
    return await ask()
