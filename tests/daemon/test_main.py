import fcntl
import resource
import signal
import socket
import subprocess
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from airfare.daemon.main import raise_file_limit
from tests.daemon.rooftops import AIRFARE, KEY, airfare, chain, wait_for

pytestmark = pytest.mark.realtime


def test_sigterm_ends_it_cleanly_and_its_streams_come_back(tmp_path):
    with chain(tmp_path) as (home, *_):
        home.start_stream("kept")
        with home.open("GET", "/v1/streams/kept/grants"):
            assert home.stop(signal.SIGTERM) == 0
        home.start()
        home.wait_until_ready()
        assert home.live_streams() == {"kept": None}
        assert "Traceback" not in home.log


def test_a_damaged_store_is_set_aside_and_recovered_from_witnesses(tmp_path):
    with chain(tmp_path) as (home, *_):
        home.start_stream("kept")
        home.call("PUT", "/v1/streams/kept/cap", {"kbps": 1000})
        home.stop(signal.SIGTERM)
        (home.folder / "disk/airfare.db").write_bytes(b"lightning" * 1000)
        home.start("--trust-disk")
        home.wait_until_ready()
        assert home.live_streams() == {"kept": 1000}
        assert (home.folder / "disk/damaged-airfare.db").exists()


def test_a_full_disk_gives_an_error_until_there_is_room(tmp_path):
    with chain(tmp_path) as (home, *_):
        home.start_stream("news")
        before = resource.prlimit(home.process.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
        status, reply = home.call("PUT", "/v1/streams/news/cap", {"kbps": 500})
        assert (status, reply["result"]) == (503, "unavailable")
        assert home.call("GET", "/healthz") == (503, "the disk refuses writes\n")
        resource.prlimit(home.process.pid, resource.RLIMIT_FSIZE, before)
        assert home.call("PUT", "/v1/streams/news/cap", {"kbps": 500})[0] == 200
        home.wait_until_ready()


def test_a_stream_that_nobody_follows_is_ended(tmp_path):
    with chain(tmp_path, top="abandon_after_s = 1") as (home, *_):
        home.start_stream("followed")
        with home.open("GET", "/v1/streams/followed/grants"):
            home.start_stream("forgotten")
            wait_for(lambda: "forgotten" not in home.live_streams())
            assert "followed" in home.live_streams()
        assert home.call("GET", "/v1/streams/forgotten")[1]["grant"]["cause"]["why"] == "abandoned"


def test_the_key_is_rotated_while_the_mesh_runs(tmp_path):
    def rekey(rooftop, *keys):
        logged = len(rooftop.log)
        (rooftop.folder / "mesh.key").write_text("\n".join(keys))
        rooftop.process.send_signal(signal.SIGHUP)
        wait_for(lambda: "keys" in rooftop.log[logged:])

    new = "22" * 32
    with chain(tmp_path) as rooftops:
        for step, keys in enumerate([(KEY, new), (new, KEY), (new,), ("not a key",)]):
            for rooftop in rooftops:
                rekey(rooftop, *keys)
                assert rooftops[0].start_stream(f"{step}{rooftop.port}")[0] == 200
        rekey(rooftops[1], KEY)
        assert rooftops[0].start_stream("shut-out")[0] != 200


def test_a_token_guards_all_but_the_health_check(tmp_path):
    (tmp_path / "token").write_text("a long enough secret\n")
    with chain(tmp_path, api='token_file = "../token"') as (home, *_):
        assert home.call("GET", "/metrics")[0] == 401
        assert home.call("GET", "/v1/streams", headers={"Authorization": "Bearer güess"})[0] == 401
        assert airfare("stream", "list", "--relay", home.url, "--token", "a long enough secret").returncode == 0
        second = airfare("relay", "--config", home.folder / "relay.toml")
        assert (second.returncode, second.stderr.count("\n")) == (2, 1)
        assert "another relay is using it" in second.stderr


def test_a_relay_sheds_what_its_command_line_loaded(tmp_path):
    with chain(tmp_path) as (home, *_):
        assert "pydantic" not in Path(f"/proc/{home.process.pid}/maps").read_text()


def test_a_log_that_nobody_reads_holds_up_nothing(tmp_path):
    with chain(tmp_path, names="ab") as (home, _):
        home.stop()
        command = [AIRFARE, "relay", "--config", home.folder / "relay.toml"]
        with subprocess.Popen(command, stderr=subprocess.PIPE) as home.process:
            try:
                fcntl.fcntl(home.process.stderr, fcntl.F_SETPIPE_SZ, 4096)
                home.wait_until_ready()
                for number in range(40):
                    assert home.start_stream(f"{number:064}", to="b")[0] == 200
                assert home.stop(signal.SIGTERM) == 0
            finally:
                home.stop()


def test_strangers_who_hold_connections_open_take_little_memory_and_shut_nobody_out(tmp_path):
    def resident_mb():
        return int(Path(f"/proc/{home.process.pid}/statm").read_text().split()[1]) * resource.getpagesize() / 1e6

    raise_file_limit()
    (tmp_path / "token").write_text("a long enough secret")
    token = {"Authorization": "Bearer a long enough secret"}
    with chain(tmp_path, names="ab", api='token_file = "../token"') as (home, _), ExitStack() as stack:
        home.call("PUT", "/v1/streams/news", {"to": "b", "ladder": [[500, 55]]}, token)
        events = stack.enter_context(home.open("GET", "/v1/streams/news/grants", headers=token))
        before = resident_mb()
        for headers in [3] * 2500 + [12] * 2500 + [120] * 200:
            stranger = stack.enter_context(socket.create_connection(("127.0.0.1", home.port)))
            with suppress(ConnectionError):
                stranger.sendall(b"GET / HTTP/1.1\r\n" + (b"X: %b\r\n" % (b"x" * 4000)) * headers)
        assert home.call("DELETE", "/v1/streams/news", headers=token)[0] == 200
        assert b"stopped" in events.read()
        assert resident_mb() - before < 60


def test_a_relay_whose_store_is_removed_under_it_ends_and_then_recovers(tmp_path):
    with chain(tmp_path) as (home, *_):
        home.start_stream("kept")
        (home.folder / "disk").rename(home.folder / "elsewhere")
        with suppress(ConnectionError):
            assert home.call("PUT", "/v1/streams/kept/cap", {"kbps": 1000})[0] != 200
        assert home.process.wait(10) == 2
        home.start()
        home.wait_until_ready()
        assert "kept" in home.live_streams()
        assert "Traceback" not in home.log
