"""What `airfare why` and `airfare doctor` say when a relay knows less than usual."""

import time

import pytest

from airfare.daemon.setbacks import Setbacks
from airfare.model.stream import Grant, State, Stream
from tests.daemon.rooftops import airfare, chain, wait_for


def test_a_step_of_the_wall_clock_makes_a_setback_neither_older_nor_longer(monkeypatch):
    setbacks, stream = Setbacks(), Stream("film", "10.9.0.2", ((500, 50),), 0)
    setbacks.note_grant(stream, Grant("film", (1, 1), State.STALLED), was_paused=False)
    later = time.time() + 10_800
    monkeypatch.setattr(time, "time", lambda: later)
    setbacks.note_grant(stream, Grant("film", (1, 2), State.ACTIVE, 500), was_paused=True)
    stall = setbacks.last(bool)
    assert (later - stall.at, stall.lasted_s) == pytest.approx((0, 0), abs=60)


@pytest.mark.realtime
def test_a_home_that_waits_for_a_replica_does_not_deny_that_a_household_has_a_stream(tmp_path):
    with chain(tmp_path, "ab") as (home, replica):
        replica.stop(), home.stop(), home.start()
        _, answer = wait_for(lambda: home.call("GET", "/v1/households/why?search=10.9.0.2"))
        assert "is waiting for a neighbour" in str(answer) and "has no stream" not in str(answer)


@pytest.mark.realtime
def test_the_doctor_sees_a_relay_that_still_runs_at_its_old_address(tmp_path):
    with chain(tmp_path, "ab") as (home, _):
        config = home.folder / "relay.toml"
        config.write_text(config.read_text().replace("[api]", '[api]\nhost = "127.0.0.2"'))
        assert "it is running, but does not listen" in airfare("doctor", "--config", config).stdout


def test_a_stall_that_follows_a_pause_of_the_home_has_lasted_since_that_began():
    setbacks, stream = Setbacks(), Stream("film", "10.9.0.2", ((500, 50),), 0)
    setbacks.note_pause(30)
    setbacks.note_grant(stream, Grant("film", (1, 1), State.STALLED), was_paused=False)
    setbacks.note_grant(stream, Grant("film", (1, 2), State.ACTIVE, 500), was_paused=True)
    assert setbacks.last(bool).lasted_s >= 30
