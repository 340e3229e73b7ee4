"""Starts and caps with no number, which a proxy may deliver long after their senders have given them up."""

import json
import shutil
import socket
import subprocess

import pytest

from airfare_lab.emulator.layout import find_ports
from tests.daemon.rooftops import LADDER, chain, wait_for

pytestmark = pytest.mark.realtime

START = {"to": "c", "ladder": LADDER}
VIA = {"Via": "1.1 proxy"}


@pytest.fixture(scope="module")
def home(tmp_path_factory):
    with chain(tmp_path_factory.mktemp("mesh")) as rooftops:
        yield rooftops[0]
        assert "Traceback" not in rooftops[0].log


def curl(*arguments):
    return json.loads(subprocess.run(["curl", "-s", *arguments], capture_output=True, check=True).stdout)


def location(home, path, body):
    with home.open("PUT", path, body, VIA) as response:
        assert response.status == 307
        return path.partition("?")[0] + response.getheader("Location")


def test_the_documented_curl_commands_need_no_redirect(home):
    url = f"{home.url}/v1/streams/direct"
    assert curl("-X", "PUT", url, "-d", json.dumps(START))["result"] == "ok"
    assert curl("-X", "PUT", f"{url}/cap", "-d", '{"kbps": 1000}')["result"] == "ok"
    assert home.live_streams()["direct"] == 1000
    assert curl("-X", "DELETE", url)["result"] == "ok"


@pytest.mark.skipif(not shutil.which("nginx"), reason="needs nginx")
@pytest.mark.parametrize(
    "settings", ["", "proxy_http_version 1.1; proxy_set_header Connection upgrade;"], ids=["plain", "websockets"]
)
def test_behind_nginx_a_request_takes_effect_only_if_its_sender_follows_the_redirect(home, tmp_path, settings):
    port, name = find_ports(None, range(1), "127.0.0.1", "127.0.0.1"), f"nginx{len(settings)}"
    server = f"server {{ listen 127.0.0.1:{port}; location /relay/ {{ proxy_pass {home.url}/; {settings} }} }}"
    (tmp_path / "nginx.conf").write_text(f"daemon off; pid pid; events {{}} http {{ access_log off; {server} }}")
    url = f"http://127.0.0.1:{port}/relay/v1/streams/{name}"
    with subprocess.Popen(["nginx", "-p", tmp_path, "-c", "nginx.conf", "-e", "log"]) as nginx:
        try:
            wait_for(lambda: socket.create_connection(("127.0.0.1", port)).close() is None)
            assert curl("-X", "PUT", url, "-d", json.dumps(START))["result"] == "numbered"
            assert name not in home.live_streams()
            assert curl("-L", "-X", "PUT", url, "-d", json.dumps(START))["result"] == "ok"
            assert curl("-L", "-X", "PUT", f"{url}/cap", "-d", '{"kbps": 500}')["result"] == "ok"
            assert curl("-X", "PUT", f"{url}/cap", "-d", '{"kbps": 2000}')["result"] == "numbered"
            assert home.live_streams()[name] == 500
        finally:
            nginx.terminate()


def test_a_late_cap_undoes_nothing_whether_it_was_held_before_or_after_its_redirect(home):
    home.start_stream("capped")
    path = "/v1/streams/capped/cap"
    late = location(home, path, {"kbps": 2000})
    assert home.call("PUT", location(home, path, {"kbps": 500}), {"kbps": 500}, VIA)[0] == 200
    assert [home.call("PUT", each, {"kbps": 2000}, VIA)[0] for each in (path, late)] == [307, 200]
    assert home.live_streams()["capped"] == 500


def test_a_late_start_does_not_run_after_its_retry_was_refused(home):
    path, too_large = "/v1/streams/late", START | {"ladder": [[900_000, 50]]}
    late = location(home, path, START)
    assert home.call("PUT", location(home, path, too_large), too_large, VIA)[0] == 409
    assert [home.call("PUT", each, START, VIA)[0] for each in (path, late)] == [307, 307]
    assert "late" not in home.live_streams()


def test_a_redirect_keeps_the_query(home):
    start = START | {"port": 5004}
    assert home.call("PUT", location(home, "/v1/streams/camera?source=10.0.0.1", start), start, VIA)[0] == 200
    assert home.call("GET", "/v1/streams/camera")[1]["stream"]["source"] == "10.0.0.1"


def test_a_sender_behind_a_tunnel_can_ask_for_the_redirect(home):
    assert home.call("PUT", "/v1/streams/tunnelled?redirect=true", START)[0] == 307
