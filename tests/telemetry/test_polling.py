"""Which readings count, and for how long."""

import asyncio
from pathlib import Path

import msgspec
import pytest

from airfare.telemetry import polling
from airfare.telemetry.polling import Poller
from airfare.telemetry.readings import Peer, Reading, Unreadable
from airfare.telemetry.settings import Make, PolledRadio

RADIO = PolledRadio("north", Make.AIRMAX, "snmp://127.0.0.1", Path("community"))


def counted(monkeypatch, answers):
    """Plays the answers two seconds apart on a made-up clock. Returns when those that counted were asked for."""
    now, rest, times, real_sleep = [0.0], iter(answers), [], asyncio.sleep

    class Source:
        async def read(self):
            if isinstance(answer := next(rest, None), BaseException):
                raise answer
            if answer is None:
                poller.configure([])
                done.set()
                await asyncio.Event().wait()
            return Reading((Peer(None, 9000, None),), None, None, answer)

        async def aclose(self):
            pass

    async def sleep(seconds):
        now[0] += seconds
        await real_sleep(0)

    async def play():
        poller.configure([RADIO])
        running = asyncio.create_task(poller.run())
        await done.wait()
        running.cancel()

    monkeypatch.setitem(polling.SOURCES, Make.AIRMAX, lambda _: Source())
    monkeypatch.setattr(polling.asyncio, "sleep", sleep)
    monkeypatch.setattr(polling, "time", type("Clock", (), {"monotonic": lambda: now[0]}))
    monkeypatch.setattr(polling.random, "random", lambda: 0)
    poller, done = Poller(lambda _, __, until: times.append(until - RADIO.poll_s - polling.GOOD_S)), asyncio.Event()
    asyncio.run(play())
    return times


def test_a_frozen_radio_stops_counting_after_half_a_minute_and_counts_again_when_it_moves(monkeypatch):
    assert counted(monkeypatch, [1] * 30 + [2]) == [*range(0, 30, 2), 60]


class Panic(BaseException):
    """As a library in Rust raises."""


@pytest.mark.parametrize("error", [Panic(), OverflowError(), KeyError(), MemoryError(), AssertionError("secret")])
def test_no_error_in_reading_a_radio_ends_the_polling_or_quotes_the_radio(monkeypatch, caplog, error):
    assert counted(monkeypatch, [1, error, 2]) == [0, 7]
    assert "its answer cannot be understood" in caplog.text and "secret" not in caplog.text


def test_a_radio_that_fails_is_logged_once_and_asked_again(monkeypatch, caplog):
    assert counted(monkeypatch, [1, Unreadable("it is off"), Unreadable("it is off"), 2]) == [0, 12]
    assert caplog.text.count("the radio of north cannot be read") == 1


@pytest.mark.parametrize(
    ("fields", "words"),
    [
        ({"url": "https://reader:secret@10.1.0.2", "kind": "routeros", "interface": "wlan1"}, "no user or password"),
        ({"url": "10.1.0.2"}, "is like snmp://10.1.0.2"),
        ({"url": "https://10.1.0.2", "kind": "openwrt"}, "`interface` is needed"),
    ],
)
def test_a_bad_setting_is_refused_without_its_url(fields, words):
    fields = {"link": "north", "kind": "airmax", "credentials_file": "file"} | fields
    with pytest.raises(msgspec.ValidationError, match=words) as refusal:
        msgspec.convert(fields, PolledRadio, dec_hook=lambda _, text: Path(text))
    assert "secret" not in str(refusal.value)
