import asyncio
import fcntl
import resource
import shutil
import signal
import socket
import subprocess
import threading
import time
from contextlib import ExitStack, suppress
from itertools import takewhile
from pathlib import Path
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from airfare.daemon.config import load_config
from airfare.daemon.main import running
from airfare.daemon.metrics import render_metrics
from airfare.daemon.open_files import raise_file_limit
from airfare.daemon.shell import Tally
from airfare.daemon.store import Store
from airfare.model.stream import Cap, Result, Start, Stream
from airfare.protocol.encoding import tag_of
from airfare.protocol.ports import Link
from airfare.protocol.transport.datagram import Header, Keyring
from airfare.radio.base import Enforcer
from airfare.radio.emulated import STAMP, EmulatedRadio, FixedAir
from tests.daemon.rooftops import AIRFARE, KEY, airfare, chain, wait_for

pytestmark = pytest.mark.realtime


async def until(condition):
    async with asyncio.timeout(20):
        while not condition():
            await asyncio.sleep(0.05)


def test_sigterm_ends_it_cleanly_and_its_streams_come_back(tmp_path):
    with chain(tmp_path) as (home, *_):
        home.start_stream("kept")
        with home.open("GET", "/v1/streams/kept/grants"):
            assert home.stop(signal.SIGTERM) == 0
        home.start()
        home.wait_until_ready()
        assert home.live_streams() == {"kept": None}
        assert "Traceback" not in home.log


def test_the_log_says_when_a_stalled_stream_resumes(tmp_path):
    with chain(tmp_path) as (home, middle, _):
        home.start_stream("kept")
        middle.stop()
        wait_for(lambda: "kept is stalled" in home.log)
        middle.start()
        wait_for(lambda: "kept is active" in home.log.rpartition("kept is stalled")[2], 60)


def test_a_damaged_store_is_set_aside_and_recovered_from_replicas(tmp_path):
    with chain(tmp_path) as (home, *_):
        home.start_stream("kept")
        home.call("PUT", "/v1/streams/kept/cap", {"kbps": 1000})
        home.stop(signal.SIGTERM)
        (home.folder / "disk/airfare.db").write_bytes(b"lightning" * 1000)
        home.start("--trust-disk")
        home.wait_until_ready()
        assert home.live_streams() == {"kept": 1000}
        assert (home.folder / "disk/damaged-airfare.db").exists()
        assert "--trust-disk does not apply to a damaged store" in home.log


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


def test_an_idle_relay_is_unhealthy_for_as_long_as_its_disk_is_full(tmp_path):
    with chain(tmp_path) as (home, *_), ExitStack() as stack:
        home.stop(signal.SIGTERM)
        disk = home.folder / "disk"
        if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2m", "tmpfs", disk]).returncode:
            pytest.skip("it cannot mount a small disk")
        stack.callback(subprocess.run, ["umount", "--lazy", disk], check=True)
        home.start()
        home.wait_until_ready()

        def is_unhealthy_once_filled():
            with suppress(OSError), (disk / "filler").open("ab", buffering=0) as filler:
                while True:
                    filler.write(bytes(4096))
            return home.call("GET", "/healthz") == (503, "the disk refuses writes\n")

        assert is_unhealthy_once_filled() or is_unhealthy_once_filled()  # A checkpoint can free some room, once.
        (disk / "filler").unlink()
        wait_for(lambda: home.call("GET", "/healthz")[0] == 200)


@pytest.mark.parametrize("store", ["kept", "lost"])
def test_a_relay_that_starts_on_a_full_disk_carries_streams_and_takes_changes_once_there_is_room(tmp_path, store):
    def fill_the_disk():
        resource.setrlimit(resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))

    def states(rooftop):
        return [each["grant"]["state"] for each in rooftop.call("GET", "/v1/streams")[1]]

    with chain(tmp_path) as (home, middle, _):
        home.start_stream("across")
        middle.start_stream("own")
        middle.stop(signal.SIGTERM)
        wait_for(lambda: states(home) == ["stalled"])
        if store == "lost":
            (middle.folder / "disk/airfare.db").unlink()
        middle.start(preexec_fn=fill_the_disk)
        wait_for(lambda: states(home) == ["active"])
        wait_for(lambda: middle.call("GET", "/healthz") == (503, "the disk refuses writes\n"))
        assert middle.call("PUT", "/v1/streams/own/cap", {"kbps": 500})[1]["result"] == "unavailable"
        resource.prlimit(middle.process.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
        middle.wait_until_ready()
        assert middle.call("PUT", "/v1/streams/own/cap", {"kbps": 1000})[0] == 200
        assert middle.live_streams() == {"own": 1000}


def test_a_follower_is_told_how_long_its_path_has_been_under_suspicion_before_it_is_told_of_the_break(tmp_path):
    """Each relay dies before it can report the death of the next, so the home hears of the break late."""
    with chain(tmp_path, "abcde") as (home, *between, last):
        home.start_stream("news", to="e")
        with home.open("GET", "/v1/streams/news/grants") as events:
            last.stop()
            for rooftop in reversed(between):
                time.sleep(0.5)
                rooftop.stop()
            lines = takewhile(lambda line: b"stalled" not in line, events)
            assert any(line.startswith(b": ") and float(line[2:]) > 0 for line in lines)


def test_a_stream_that_nobody_follows_is_ended(tmp_path):
    with chain(tmp_path, top="abandon_after_s = 1") as (home, *_):
        home.start_stream("followed")
        with home.open("GET", "/v1/streams/followed/grants"):
            home.start_stream("forgotten")
            wait_for(lambda: "forgotten" not in home.live_streams())
            assert "followed" in home.live_streams()
        assert home.call("GET", "/v1/streams/forgotten")[1]["grant"]["cause"]["why"] == "abandoned"


def test_a_pause_of_its_home_does_not_count_toward_the_end_of_a_stream_that_nobody_follows(tmp_path):
    with chain(tmp_path, top="abandon_after_s = 4") as (home, *_):
        home.start_stream("s")
        time.sleep(1.3)  # until the home has noticed that nobody follows it
        home.process.send_signal(signal.SIGSTOP)
        time.sleep(4.5)
        home.process.send_signal(signal.SIGCONT)
        time.sleep(1)
        assert "s" in home.live_streams()
        wait_for(lambda: "s" not in home.live_streams(), 30)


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


def test_a_relay_that_is_told_to_reread_its_keys_while_it_starts_does_so(tmp_path):
    with chain(tmp_path, names="ab") as (home, _):
        home.stop()
        home.start()
        command = Path(f"/proc/{home.process.pid}/cmdline")
        wait_for(lambda: b"airfare.daemon" in command.read_bytes())
        home.process.send_signal(signal.SIGHUP)
        wait_for(lambda: "read 1 keys" in home.log)
        home.wait_until_ready()


def test_a_relay_that_gets_sighup_while_its_commands_are_loading_rereads_its_keys(tmp_path):
    with chain(tmp_path, names="ab") as (home, _):
        home.stop()
        home.start()
        maps = Path(f"/proc/{home.process.pid}/maps")
        while "msgspec" not in maps.read_text():
            assert home.process.poll() is None
        home.process.send_signal(signal.SIGHUP)
        wait_for(lambda: home.process.poll() is not None or "read 1 keys" in home.log)
        assert home.process.poll() is None


def test_the_service_outlives_a_reload_at_the_first_instant_of_its_interpreter(tmp_path):
    unit = (Path(__file__).parents[2] / "packaging/airfare.service").read_text()
    launcher = unit.partition("ExecStart=")[2].partition("/usr/bin/airfare")[0].split()
    with chain(tmp_path, names="ab") as (home, _), (home.folder / "log").open("a") as log:
        home.stop()
        home.process = subprocess.Popen(
            [*launcher, AIRFARE, "relay", "--config", home.folder / "relay.toml"], stderr=log
        )
        while "python" not in Path(f"/proc/{home.process.pid}/exe").readlink().name:
            pass
        home.process.send_signal(signal.SIGHUP)
        wait_for(lambda: home.process.poll() is not None or "read 1 keys" in home.log)
        assert home.process.poll() is None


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
        for _ in range(200):  # aiohttp answers these by itself, and would then go on listening
            stranger = stack.enter_context(socket.create_connection(("127.0.0.1", home.port)))
            stranger.sendall(b"GET /v1/status HTTP/1.1\r\nHost: a\r\nExpect: x\r\n\r\n")
            stranger.recv(4096)
            with suppress(ConnectionError):
                stranger.sendall(b"GET / HTTP/1.1\r\n" + (b"X: %b\r\n" % (b"x" * 8000)) * 120)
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


def test_datagrams_that_are_played_again_after_a_restart_are_counted_and_dropped(tmp_path):
    def dropped():
        return sum(home.call("GET", "/v1/status")[1]["dropped"].values())

    with chain(tmp_path, names="ab") as (home, replica), socket.socket(type=socket.SOCK_DGRAM) as eavesdropper:
        replica.start_stream("theirs", to="a")
        home.stop()
        eavesdropper.bind(("127.0.0.1", home.port))
        eavesdropper.settimeout(10)
        recorded = [eavesdropper.recv(2048) for _ in range(3)]
        eavesdropper.close()
        home.start()
        home.wait_until_ready()
        before = dropped()
        with socket.socket(type=socket.SOCK_DGRAM) as player:
            for frame in recorded:
                for copy in (frame, frame[:-1], frame[:-1] + bytes([frame[-1] ^ 1])):
                    player.sendto(copy, ("127.0.0.1", home.port))
        wait_for(lambda: dropped() >= before + 3 * len(recorded))


def test_a_disk_that_hangs_gives_no_ok_and_holds_up_no_cut(tmp_path, monkeypatch):
    def commit_when_mended(store, changes):
        mended.wait()
        return commit(store, changes)

    async def story(config):
        radio = EmulatedRadio(config.radio, air := FixedAir("a", config.radio.peers))
        async with running(config, radio, Enforcer(), Tally(), trust_disk=False) as shell:
            await shell.ask(Start(Stream("news", "b", ((500, 55), (4000, 90)), 0)))
            await until(lambda: shell.relay.session("news").grant.kbps == 4000)
            mended.clear()
            try:
                capping = asyncio.create_task(shell.ask(Cap("news", 5000)))
                await until(lambda: shell.trouble)
                assert b"airfare_disk_failing 1" in await render_metrics(shell)
                shell.surveyed(replace(air.read()[0], links={"b": Link(0, 1000)}))
                await until(lambda: shell.relay.session("news").grant.kbps == 500)
                assert not capping.done() or capping.result().result is Result.UNAVAILABLE
            finally:
                mended.set()
            await until(lambda: not shell.trouble)

    commit, mended = Store._commit, threading.Event()
    mended.set()
    monkeypatch.setattr(Store, "_commit", commit_when_mended)
    monkeypatch.setattr("airfare.daemon.shell.HUNG_S", 1)
    with chain(tmp_path, names="ab") as (home, _):
        home.stop()
        asyncio.run(story(load_config(home.folder / "relay.toml")))


def test_a_relay_that_was_set_up_as_new_serves_at_once_and_is_new_only_once(tmp_path):
    with chain(tmp_path, "ab") as rooftops:
        for rooftop in rooftops:
            rooftop.stop()
            shutil.rmtree(rooftop.folder / "disk")
            assert airfare("setup", "--config", rooftop.folder / "relay.toml", "--new").returncode == 0
        home = rooftops[0]
        logged = len(home.log)
        home.start()
        wait_for(lambda: "is up" in home.log[logged:])
        home.stop()  # The first relay of a mesh is often switched off before the second is set up.
        for rooftop in rooftops:
            rooftop.start()
        home.wait_until_ready()
        assert home.start_stream("first", to="b")[0] == 200
        wait_for(lambda: not (home.folder / "disk/new").exists())


def test_a_copy_of_its_disk_from_before_its_first_boot_loses_no_stream(tmp_path):
    with chain(tmp_path, "ab") as (home, neighbour):
        assert home.start_stream("kept", to="b")[0] == 200
        neighbour.stop()
        home.stop()
        shutil.rmtree(home.folder / "disk")
        assert airfare("setup", "--config", home.folder / "relay.toml", "--new").returncode == 0
        logged = len(home.log)
        home.start()
        wait_for(lambda: "is up" in home.log[logged:])
        time.sleep(3)  # in which it finds its neighbour silent
        assert home.call("GET", "/v1/streams/kept")[0] == 503
        neighbour.start()
        home.wait_until_ready()
        assert "kept" in home.live_streams()


def test_a_neighbour_that_it_cannot_understand_shows_in_its_health_its_metrics_and_doctor(tmp_path):
    with chain(tmp_path, "ab") as (home, neighbour), socket.socket(type=socket.SOCK_DGRAM) as radio:

        def speak_a_later_format():
            with patch("airfare.protocol.transport.datagram.CODECS", [40]):
                datagram = Keyring([bytes.fromhex(KEY)]).seal(Header(tag_of("b"), 7, 1), b"later", wire_format=40)
            radio.sendto(STAMP.pack(0) + datagram, ("127.0.0.1", home.port))
            return home.call("GET", "/healthz")[1]

        neighbour.stop()
        wait_for(lambda: "cannot understand b" in speak_a_later_format())
        assert "airfare_unreadable 1" in home.call("GET", "/metrics")[1]
        report = airfare("doctor", "--config", home.folder / "relay.toml").stdout
        assert "fail  relay    it cannot understand b, which writes wire format 40" in report
        assert "firewall" not in report
