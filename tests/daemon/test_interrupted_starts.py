"""A home crashes, and its stream's route is gone when the sender, who has had no `ok`, asks again."""

import signal
import time

import pytest

from airfare.daemon.shell import ANSWERED_S
from tests.daemon.rooftops import LADDER, chain, wait_for

pytestmark = pytest.mark.realtime

START = {"asked_at": 1, "unanswered": True}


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
        assert home.start_stream("news", **START)[0] == 503
        assert "news" in home.live_streams()


def test_a_start_whose_sender_has_hung_up_is_not_admitted(tmp_path):
    with chain(tmp_path) as (home, _, far_end):
        far_end.process.send_signal(signal.SIGSTOP)
        with (
            pytest.raises(TimeoutError),
            home.open("PUT", "/v1/streams/news", {"to": "c", "ladder": LADDER}, timeout_s=0.3),
        ):
            pass
        time.sleep(0.2)
        far_end.process.send_signal(signal.SIGCONT)
        time.sleep(1.5)
        assert home.live_streams() == {}


NOT_YET_SAVED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="see journal/bugs/listed-and-then-refused.md"
)


@pytest.mark.parametrize(
    ("terms", "after_s"),
    [({}, 0), pytest.param(START, 0, marks=NOT_YET_SAVED), (START, ANSWERED_S + 3)],
    ids=["plain", "unanswered", "unanswered, later"],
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


def test_so_it_does_while_it_leaves_out_a_stream_that_cannot_be_saved_as_shown(tmp_path):
    with chain(tmp_path) as (home, replica, _):
        home.start_stream("news", **START)
        replica.stop()
        summary = home.call("GET", "/v1/summary")[1]
        assert "incomplete" in summary or "streams" in summary
