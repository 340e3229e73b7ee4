import resource
import signal
from pathlib import Path

import pytest

from tests.daemon.rooftops import KEY, airfare, chain, wait_for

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
