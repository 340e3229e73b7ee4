"""OpenWrt's and RouterOS's figures, from made-up routers that answer in the shapes that their makers document."""

import asyncio
import shutil
import ssl
import subprocess
from base64 import b64encode
from contextlib import aclosing
from ipaddress import ip_address

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server

from airfare.telemetry.polling import SOURCES, read
from airfare.telemetry.readings import Peer, Unreadable
from airfare.telemetry.settings import Make, PolledRadio

LOGIN = "reader:pässword:with a colon"


class OpenWrt:
    def __init__(self):
        self.session, self.surveys = "1" * 32, 0

    async def answer(self, request):
        session, target, method, arguments = (await request.json())["params"]
        if (target, method) == ("session", "login"):
            is_right = f"{arguments['username']}:{arguments['password']}" == LOGIN
            return web.json_response({"result": [0, {"ubus_rpc_session": self.session}] if is_right else [6]})
        if session != self.session:
            return web.json_response({"error": {"code": -32002, "message": "Access denied"}})
        if arguments != {"device": "wlan1"}:
            return web.json_response({"result": [4]})
        self.surveys += method == "survey"
        in_use = {"mhz": 5180, "active_time": 2000 * self.surveys, "busy_time": 1500 * self.surveys}
        data = {
            "info": {"frequency": 5180, "ssid": "north"},
            "assoclist": {"results": [{"mac": "02:00:00:00:00:01", "thr": 41_000}, {"mac": "02:00:00:00:00:02"}]},
            "survey": {"results": [{"mhz": 5200, "active_time": 9, "busy_time": 1}, in_use]},
        }
        return web.json_response({"result": [0, data[method]]})


async def routeros(request):
    if request.headers["Authorization"] != f"Basic {b64encode(LOGIN.encode()).decode()}":
        return web.json_response({"error": 401}, status=401)
    if request.path == "/rest/interface/wireless":
        return web.json_response([{"name": "wlan1", "frequency": "5745"}] * (request.query["name"] == "wlan1"))
    station = {".id": "*1", "p-throughput": "38500", "last-ip": "10.64.7.1", "uptime": "1h2m3s"}
    return web.json_response([station, {".id": "*2", "uptime": "5s"}])


@pytest.fixture
def readings(tmp_path):
    def readings(kind, handler, count=1, login=LOGIN, interface="wlan1", between=lambda: None):
        async def read_each():
            (tmp_path / "login").write_text(login + "\r\n", "utf-8-sig")
            app, found = web.Application(), []
            app.router.add_route("*", "/{path:.*}", handler)
            async with Server(app, host="127.0.0.1") as server:
                radio = PolledRadio("north", kind, str(server.make_url("/")), tmp_path / "login", interface)
                async with aclosing(SOURCES[kind](radio)) as source:
                    for _ in range(count):
                        try:
                            found.append(await read(source))
                        except Unreadable as error:
                            found.append(str(error))
                        between()
            return found

        return asyncio.run(read_each())

    return readings


def test_openwrt_gives_the_drivers_throughput_and_the_airtime_since_the_last_poll(readings):
    first, second = readings(Make.OPENWRT, OpenWrt().answer, 2)
    assert first.peers == (Peer(None, 41_000, None), Peer(None, None, None))
    assert (first.mhz, first.airtime, second.airtime) == (5180, None, 0.75)


def test_openwrt_is_logged_into_again_after_it_has_restarted(readings):
    router = OpenWrt()
    before, refused, after = readings(Make.OPENWRT, router.answer, 3, between=lambda: setattr(router, "session", "2"))
    assert "refuses" in refused and after.peers == before.peers


def test_routeros_gives_its_figures_as_strings(readings):
    [reading] = readings(Make.ROUTEROS, routeros)
    assert reading.peers == (Peer(ip_address("10.64.7.1"), 38_500, None), Peer(None, None, None))
    assert reading.mhz == 5745


@pytest.mark.parametrize("kind", [Make.OPENWRT, Make.ROUTEROS])
def test_a_wrong_password_and_a_wrong_interface_are_each_named(readings, kind):
    handler = OpenWrt().answer if kind is Make.OPENWRT else routeros
    assert "refuses the user, the password" in readings(kind, handler, login="reader:mistyped")[0]
    assert "must hold USER:PASSWORD" in readings(kind, handler, login="mistyped")[0]
    assert readings(kind, handler, interface="wlan9") == ["it has no such wireless interface"]


@pytest.mark.parametrize("kind", [Make.OPENWRT, Make.ROUTEROS])
@pytest.mark.parametrize(
    ("status", "text"),
    [(200, f"<html>{LOGIN}"), (200, "[" * 10**5), (200, "1" * 2**21), (200, '{"result": [0, 7]}'), (307, "")],
    ids=["a page", "deep", "long", "another shape", "a redirect"],
)
def test_any_other_answer_is_refused_in_our_own_words(readings, kind, status, text):
    paths = []

    async def answer(request):
        paths.append(request.path)
        return web.Response(status=status, text=text, headers={"Location": "/elsewhere"})

    [words] = readings(kind, answer)
    assert words in ("it answers HTTP 307", f"its answer is not that of a radio of the kind {kind}")
    assert "/elsewhere" not in paths


@pytest.mark.skipif(not shutil.which("openssl"), reason="it needs openssl")
def test_a_renewed_ca_file_is_read_at_the_next_poll(tmp_path):
    async def read_twice():
        app, tls = web.Application(), ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        app.router.add_route("*", "/{path:.*}", routeros)
        tls.load_cert_chain(tmp_path / "new.crt", tmp_path / "new.key")
        await (server := Server(app, host="127.0.0.1")).start_server(ssl=tls)
        files = tmp_path / "login", "wlan1", tmp_path / "old.crt"
        radio = PolledRadio("north", Make.ROUTEROS, str(server.make_url("/")), *files)
        async with server, aclosing(SOURCES[radio.kind](radio)) as source:
            with pytest.raises(Unreadable, match="not trusted"):
                await read(source)
            shutil.copy(tmp_path / "new.crt", radio.ca_file)
            return await read(source)

    for name in "old", "new":
        request = f"openssl req -x509 -newkey ed25519 -nodes -subj /CN={name} -keyout {name}.key -out {name}.crt"
        names = "-addext", "subjectAltName=IP:127.0.0.1"
        subprocess.run([*request.split(), *names], cwd=tmp_path, check=True, capture_output=True)
    (tmp_path / "login").write_text(LOGIN, "utf-8")
    assert asyncio.run(read_twice()).mhz == 5745
