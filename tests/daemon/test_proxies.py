"""Starts and caps with no number, which a proxy may deliver long after their senders have given them up."""

import json
import shutil
import signal
import socket
import subprocess

import pytest

from airfare_lab.emulator.layout import find_ports
from tests.daemon.rooftops import LADDER, chain, location, wait_for

pytestmark = pytest.mark.realtime

START = {"to": "c", "ladder": LADDER}
TOO_LARGE = START | {"ladder": [[900_000, 50]]}


@pytest.fixture
def home(tmp_path_factory):
    """A relay remembers the names that it has run or refused, so each test has its own."""
    with chain(tmp_path_factory.mktemp("mesh")) as rooftops:
        yield rooftops[0]
        assert "Traceback" not in rooftops[0].log


def curl(*arguments):
    return json.loads(subprocess.run(["curl", "-s", *arguments], capture_output=True, check=True).stdout)


def test_the_documented_curl_commands_work_and_a_stop_needs_no_redirect(home):
    url = f"{home.url}/v1/streams/direct"
    assert curl("-L", "-X", "PUT", url, "-d", json.dumps(START))["result"] == "ok"
    assert curl("-L", "-X", "PUT", f"{url}/cap", "-d", '{"kbps": 1000}')["result"] == "ok"
    assert home.live_streams()["direct"] == 1000
    assert curl("-X", "DELETE", url)["result"] == "ok"


@pytest.mark.skipif(not shutil.which("nginx"), reason="needs nginx")
@pytest.mark.parametrize(
    "settings",
    ["", *(f"proxy_http_version 1.1; proxy_set_header Connection {each};" for each in ("upgrade", '""'))],
    ids=["plain", "websockets", "as since 1.29.7"],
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
    assert home.call("PUT", location(home, path, {"kbps": 500}), {"kbps": 500}, redirects=0)[0] == 200
    assert [home.call("PUT", each, {"kbps": 2000}, redirects=0)[0] for each in (path, late)] == [307, 200]
    assert home.live_streams()["capped"] == 500


def test_a_late_start_does_not_run_after_its_retry_was_refused(home):
    path = "/v1/streams/late"
    late = location(home, path, START)
    assert home.call("PUT", path, TOO_LARGE)[0] == 409
    assert [home.call("PUT", each, START, redirects=0)[0] for each in (path, late)] == [307, 307]
    assert "late" not in home.live_streams()


def test_a_redirect_keeps_the_query(home):
    start = START | {"port": 5004}
    assert home.call("PUT", location(home, "/v1/streams/camera?source=10.0.0.1", start), start)[0] == 200
    assert home.call("GET", "/v1/streams/camera")[1]["stream"]["source"] == "10.0.0.1"


def test_a_start_whose_redirect_is_not_followed_does_not_seem_to_have_worked(home):
    assert "curl -L" in curl("-X", "PUT", f"{home.url}/v1/streams/unheeded", "-d", json.dumps(START))["error"]
    assert home.live_streams() == {}


@pytest.mark.parametrize("name", [".", ".."])
def test_curl_follows_the_redirect_of_a_name_that_is_only_dots(home, name):
    reply = curl("-L", "--path-as-is", "-X", "PUT", f"{home.url}/v1/streams/{name}", "-d", json.dumps(START))
    assert reply["grant"]["stream"] == name


def test_a_redirect_names_its_last_segment_since_java_would_drop_it(home):
    home.start_stream("java")
    with home.open("PUT", "/v1/streams/java/cap", {"kbps": 500}) as response:
        assert response.getheader("Location").startswith("./cap?")
    with home.open("PUT", "/v1/streams/a%2Fb%3Fc", START) as response:
        assert response.getheader("Location").startswith("./a%2Fb%3Fc?")


def test_a_cap_whose_redirect_is_not_followed_does_not_seem_to_have_worked(home):
    home.start_stream("unheeded")
    assert "curl -L" in curl("-X", "PUT", f"{home.url}/v1/streams/unheeded/cap", "-d", '{"kbps": 500}')["error"]
    wait_for(lambda: "PUT /v1/streams/unheeded/cap from 127.0.0.1 has changed nothing" in home.log)


def test_a_late_start_does_not_run_although_its_home_has_crashed_since_the_refusal(home):
    assert home.call("PUT", "/v1/streams/crashed", TOO_LARGE)[0] == 409
    home.start_stream("saved")  # and so is the refusal, however slow the disk is
    home.stop()
    home.start()
    home.wait_until_ready()
    assert home.call("PUT", "/v1/streams/crashed", START, redirects=0)[0] == 307
    assert "crashed" not in home.live_streams()


@pytest.mark.slow
def test_a_late_start_does_not_run_although_its_home_has_lost_its_disk_since_the_refusal(tmp_path):
    with chain(tmp_path) as (home, *_):
        assert home.call("PUT", "/v1/streams/lost", TOO_LARGE)[0] == 409
        home.stop()
        shutil.rmtree(home.folder / "disk")
        home.start()
        home.wait_until_ready()
        assert home.call("PUT", "/v1/streams/lost", START, redirects=0)[0] == 307


@pytest.mark.slow
def test_a_late_start_does_not_run_although_its_home_has_been_restored_from_an_image_since_the_refusal(tmp_path):
    with chain(tmp_path) as (home, *_):
        home.process.send_signal(signal.SIGSTOP)
        image = {file: file.read_bytes() for file in (home.folder / "disk").iterdir()}
        home.process.send_signal(signal.SIGCONT)
        held_after_its_redirect = location(home, "/v1/streams/restored", START)
        assert home.call("PUT", "/v1/streams/restored", TOO_LARGE)[0] == 409
        home.stop()
        for file, content in image.items():
            file.write_bytes(content)
        home.start()
        home.wait_until_ready()
        for late in "/v1/streams/restored", held_after_its_redirect:
            assert home.call("PUT", late, START, redirects=0)[0] == 307
        assert home.live_streams() == {}


def test_curl_revises_a_stream_and_is_told_what_is_wrong_with_a_revision(home):
    def revise(**terms):
        return curl("-L", "-X", "PUT", f"{home.url}/v1/streams/revised/terms", "-d", json.dumps(terms))

    assert revise(ladder=LADDER, weight=1)["result"] == "unknown"
    home.start_stream("revised")
    assert revise(ladder=[[800, 60]], weight=2)["grant"]["kbps"] == 800
    assert revise(ladder=TOO_LARGE["ladder"], weight=1)["cause"]["why"] == "full"
    home.call("PUT", "/v1/streams/revised/cap", {"kbps": 900})
    for terms, field in (
        ({"ladder": [[1000, 60]], "weight": 1}, "ladder"),
        ({"ladder": [[800, 60], [700, 70]], "weight": 1}, "ladder"),
        ({"ladder": LADDER}, "weight"),
        ({"ladder": LADDER, "weight": 0}, "weight"),
        ({"ladder": LADDER, "weight": 1, "to": "b"}, "to"),
    ):
        assert revise(**terms)["field"] == field
    terms = home.call("GET", "/v1/streams/revised")[1]["stream"]
    assert (terms["ladder"], terms["weight"]) == ([[800, 60]], 2)
