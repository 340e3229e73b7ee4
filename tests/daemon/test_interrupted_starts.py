"""A home crashes, and its stream's route is gone when the sender, who has had no `ok`, asks again."""

import signal
import time

import pytest

from tests.daemon.rooftops import LADDER, chain, location, wait_for

pytestmark = pytest.mark.realtime

START = {"asked_at": 1}


def restart_without_the_route(home, far_end):
    home.stop()
    far_end.stop()
    home.start()
    home.wait_until_ready()


@pytest.mark.parametrize("path", ["/v1/streams", "/v1/streams/news", "/v1/summary"])
def test_a_stream_that_was_listed_is_not_withdrawn(tmp_path, path):
    with chain(tmp_path) as (home, _, far_end):
        assert home.start_stream("news", **START)[0] == 200
        wait_for(lambda: "active" in str(home.call("GET", path)))
        restart_without_the_route(home, far_end)
        status, reply = home.start_stream("news", **START)
        assert (status, reply["grant"]["state"]) == (200, "stalled")
        assert "news" in home.live_streams()


def test_a_start_whose_sender_has_hung_up_is_not_admitted(tmp_path):
    with chain(tmp_path) as (home, _, far_end):
        far_end.process.send_signal(signal.SIGSTOP)
        numbered = location(home, "/v1/streams/news", body := {"to": "c", "ladder": LADDER})
        with pytest.raises(TimeoutError), home.open("PUT", numbered, body, timeout_s=0.3):
            pass
        time.sleep(0.2)
        far_end.process.send_signal(signal.SIGCONT)
        time.sleep(1.5)
        assert home.live_streams() == {}


@pytest.mark.parametrize(
    ("terms", "after_s"),
    [({}, 0), (START, 0), (START, 16)],
    ids=["plain", "dated", "dated, later"],
)
def test_a_stream_that_nobody_follows_is_listed_although_its_home_can_save_nothing(tmp_path, terms, after_s):
    with chain(tmp_path) as (home, replica, _):
        home.start_stream("news", **terms)
        time.sleep(after_s)
        replica.stop()
        assert home.live_streams() == {"news": None}


def test_a_summary_says_that_it_is_incomplete_until_its_home_has_caught_up(tmp_path):
    with chain(tmp_path) as (home, replica, _):
        assert "incomplete" not in home.call("GET", "/v1/summary")[1]
        replica.stop()
        home.stop()
        home.start()
        assert wait_for(lambda: home.call("GET", "/v1/summary"))[1]["incomplete"]


def test_a_summary_shows_a_new_stream_although_its_home_can_save_nothing(tmp_path):
    with chain(tmp_path) as (home, replica, _):
        home.start_stream("news", **START)
        replica.stop()
        summary = home.call("GET", "/v1/summary")[1]
        assert summary["streams"]


@pytest.mark.parametrize("is_followed", [True, False], ids=["followed", "never followed"])
def test_an_acknowledged_stream_has_its_rank_after_a_crash(tmp_path, is_followed):
    terms = {"ladder": [[15_000, 55]], "priority": 1} | START
    with chain(tmp_path) as (home, middle, _):
        assert home.start_stream("first", **terms)[0] == 200
        if is_followed:
            with home.open("GET", "/v1/streams/first/grants") as events:
                next(line for line in events if line.startswith(b"data:"))
        time.sleep(17)
        home.stop()
        wait_for(lambda: middle.start_stream("other", ladder=terms["ladder"])[0] == 200, seconds=90)
        home.start()
        home.wait_until_ready()
        assert home.start_stream("first", **terms)[0] == 200

        def states():
            streams = (home, "first"), (middle, "other")
            return [relay.call("GET", f"/v1/streams/{name}")[1]["grant"]["state"] for relay, name in streams]

        wait_for(lambda: states() == ["active", "preempted"])
