"""OpenWrt by ubus over HTTP, and RouterOS by its REST API."""

import asyncio
import ssl
from base64 import b64encode
from typing import Any, TypeVar

import aiohttp
import msgspec
from msgspec import Struct

from airfare.telemetry.readings import MOST_STATIONS, Peer, Reading, Unreadable, address_in, positive, read_credentials
from airfare.telemetry.settings import PolledRadio

MOST_BYTES = 2**20
NO_SESSION = "0" * 32
REFUSED = "it refuses the user, the password, or what they may read"

Answer = TypeVar("Answer")


class _WebSource:
    def __init__(self, radio: PolledRadio) -> None:
        self._radio = radio
        self._http: aiohttp.ClientSession | None = None

    async def aclose(self) -> None:
        http, self._http = self._http, None
        if http:
            await http.close()

    async def _login(self) -> tuple[str, str]:
        path = self._radio.credentials_file
        user, colon, password = (await asyncio.to_thread(read_credentials, path)).partition(":")
        if not colon:
            raise Unreadable(f"{path} must hold USER:PASSWORD")
        return user, password

    async def _ask(self, method: str, path: str, shape: type[Answer], **request: Any) -> Answer:
        """It follows no redirect, which could take the credentials elsewhere."""
        if self._http is None:
            trust = await asyncio.to_thread(_trust, self._radio) if self._radio.ca_file else True
            self._http = aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=trust))
        url, body = self._radio.url.rstrip("/") + path, bytearray()
        try:
            async with self._http.request(method, url, allow_redirects=False, **request) as response:
                if response.status != 200:
                    raise Unreadable(REFUSED if response.status in (401, 403) else f"it answers HTTP {response.status}")
                while len(body) < MOST_BYTES and (chunk := await response.content.readany()):
                    body += chunk
            return msgspec.json.decode(body, type=shape, strict=False)
        except aiohttp.ClientSSLError:
            await self.aclose()  # The next poll reads `ca_file` again.
            raise Unreadable("its certificate is not trusted. Name the one that signed it in `ca_file`") from None
        except aiohttp.ClientError:
            raise Unreadable("the connection to it failed") from None
        except (ValueError, RecursionError):
            raise _not_understood(self._radio) from None


class _UbusAnswer(Struct):
    result: list[Any] = []  # a status, which is 0 on success, and then any data. A refused call has none


class _Station(Struct):
    thr: int = 0  # the driver's expected throughput to it, in kbps
    connected_time: int = 0


class _Survey(Struct):
    mhz: int
    active_time: int = 0
    busy_time: int = 0


class _UbusData(Struct):
    ubus_rpc_session: str = ""
    frequency: int | None = None
    results: list[dict[str, Any]] = []


class OpenWrtSource(_WebSource):
    """It needs rpcd's `iwinfo` object, which gives no station's address, and no capacity toward the radio."""

    def __init__(self, radio: PolledRadio) -> None:
        super().__init__(radio)
        self._session = NO_SESSION
        self._survey: _Survey | None = None

    async def read(self) -> Reading:
        try:
            if self._session == NO_SESSION:
                user, password = await self._login()
                self._session = (
                    await self._call("session", "login", username=user, password=password)
                ).ubus_rpc_session
            info, stations, surveys = [
                await self._call("iwinfo", each, device=self._radio.interface)
                for each in ("info", "assoclist", "survey")
            ]
            peers = msgspec.convert(stations.results[:MOST_STATIONS], list[_Station])
            in_use = (each for each in msgspec.convert(surveys.results, list[_Survey]) if each.mhz == info.frequency)
        except msgspec.ValidationError:
            raise _not_understood(self._radio) from None
        airtime, pulse = self._airtime(next(in_use, None)), tuple(each.connected_time for each in peers)
        return Reading(tuple(Peer(None, positive(each.thr), None) for each in peers), airtime, info.frequency, pulse)

    async def _call(self, target: str, method: str, **arguments: object) -> _UbusData:
        call = {"jsonrpc": "2.0", "id": 1, "method": "call", "params": [self._session, target, method, arguments]}
        match (await self._ask("POST", "/ubus", _UbusAnswer, json=call)).result:
            case [0]:
                return _UbusData()
            case [0, data]:
                return msgspec.convert(data, _UbusData)
            case [4]:
                raise Unreadable("it has no such wireless interface")
        self._session = NO_SESSION
        raise Unreadable(REFUSED)

    def _airtime(self, survey: _Survey | None) -> float | None:
        before, self._survey = self._survey, survey
        if not (before and survey and survey.active_time > before.active_time and survey.busy_time >= before.busy_time):
            return None
        return min((survey.busy_time - before.busy_time) / (survey.active_time - before.active_time), 1)


class _Registration(Struct, rename="kebab"):
    p_throughput: int = 0  # the expected throughput to it, in kbps
    last_ip: str = ""
    uptime: str = ""


class _Wireless(Struct):
    frequency: str = ""  # or `auto`


class RouterOsSource(_WebSource):
    """It needs the `wireless` package. The newer `wifi` one estimates no throughput."""

    async def read(self) -> Reading:
        name, path = self._radio.interface, "/rest/interface/wireless"
        headers = {"Authorization": f"Basic {b64encode(':'.join(await self._login()).encode()).decode()}"}
        radios = await self._ask("GET", path, list[_Wireless], params={"name": name}, headers=headers)
        if not radios:
            raise Unreadable("it has no such wireless interface")
        path, query = f"{path}/registration-table", {"interface": name}
        stations = (await self._ask("GET", path, list[_Registration], params=query, headers=headers))[:MOST_STATIONS]
        peers = tuple(Peer(address_in(each.last_ip), positive(each.p_throughput), None) for each in stations)
        mhz = int(radios[0].frequency[:6]) if radios[0].frequency.isdecimal() else None
        return Reading(peers, None, mhz, tuple(each.uptime for each in stations))


def _trust(radio: PolledRadio) -> ssl.SSLContext:
    try:
        return ssl.create_default_context(cafile=radio.ca_file)
    except OSError:
        raise Unreadable(f"{radio.ca_file} cannot be read as a certificate") from None


def _not_understood(radio: PolledRadio) -> Unreadable:
    return Unreadable(f"its answer is not that of a radio of the kind {radio.kind}")
