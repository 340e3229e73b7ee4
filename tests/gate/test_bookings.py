"""A booked meeting has its rate on a full sector, and no stream takes its room."""

import asyncio
import subprocess
import time
from urllib.request import urlopen

import pytest

from airfare.gate.meetings import Meetings
from airfare.model.bookings import SEAT_S, Meeting
from airfare.model.stream import Result, State
from airfare.model.tree import StatedLink
from airfare_lab.packets.rooftop import AIRFARE
from tests.gate.test_gate import Valley, rates
from tests.gate.towers import Towers, got_kbps
from tests.radio.linux.roofs import stream, wait
from tests.video.test_broken_path import start_origin
from tests.video.titles import write_title

SERVER = "198.51.100.3"


class Sources:
    def __init__(self):
        self.booked, self.attending = {}, set()

    def book(self, prefix, meeting):
        self.booked[prefix] = meeting

    def take_attendance(self, household):
        return self.booked[SERVER] or 0 if household in self.attending else 0


def test_the_first_viewers_get_the_rate_and_a_seat_that_is_left_goes_to_the_next():
    def play(seconds):
        for _ in range(2 * round(seconds)):
            meetings.step(towers.now)
            towers.run(0.5)
        return [round(got_kbps([each]) / 1000) >= 4 for each in viewers]

    towers, sources = Towers(StatedLink("north", mbps=20)), Sources()
    towers.add("north", 20)
    viewers, meetings = towers.add("north", 3, kbps=4500), Meetings(towers.tree, sources)
    numbers = [towers.household(each).number for each in viewers]
    meetings.follow({"council": Meeting((SERVER,), 4000, 2, 0, 1)})
    sources.attending = set(numbers[:2])
    play(5)
    sources.attending = set(numbers)
    assert play(10) == [True, True, False]
    sources.attending.remove(numbers[0])
    assert play(SEAT_S + 10) == [False, True, True]
    meetings.follow({})
    assert play(3) == [False] * 3


def booking(valley, *words):
    with valley.gateway.namespace.entered():
        done = subprocess.run([AIRFARE, "booking", *words], capture_output=True, text=True)
    return done.stdout + done.stderr


def book(valley, name, mbps, at="now", source=SERVER):
    return booking(
        valley, "add", name, "--source", source, "--mbps", mbps, "--viewers", "1", "--at", at, "--hours", "1"
    )


@pytest.mark.realtime
def test_a_late_viewer_gets_its_rate_on_a_full_sector_after_a_restart_and_until_the_booking_is_cancelled(roofs):
    valley = Valley(roofs).start()
    valley.internet.run(
        f"ip address add {SERVER}/24 dev eth0", f"ip route add 10.64.7.0/24 via 198.51.100.1 src {SERVER}"
    )
    assert book(valley, "council", "12").startswith(f"council has 12 Mbps from {SERVER}/32")
    assert "the link sector needs 5 Mbps for it, and has 3.3 Mbps free" in book(valley, "film", "5", source="192.0.2.9")
    roofs.crash("a")
    valley.gateway.start_relay()
    wait(lambda: roofs.status("a").get("ready"), "the relay")
    assert booking(valley, "list").startswith("council has")

    async def story(_):
        others = valley.transfer(8), valley.transfer(9)
        assert sum(await rates(others)) > 12_000
        transfers = valley.transfer(7), *others
        await rates(transfers)
        assert (await rates(transfers))[0] > 10_500
        assert booking(valley, "cancel", "council") == "council is cancelled.\n"
        assert (await rates(transfers))[0] < 9000

    valley.play(story)


@pytest.mark.realtime
def test_streams_are_refused_the_room_of_tomorrows_meeting_and_a_booking_evicts_none(roofs):
    valley = Valley(roofs).start()

    async def story(client):
        async def start(name, kbps):
            return (await client.start(stream(name, valley.homes[8][1], ((kbps, 50.0),)))).result

        assert await start("early", 4000) is Result.OK
        await asyncio.sleep(3)
        assert "does not fit" in book(valley, "council", "12", "tomorrow 19:00")
        assert book(valley, "council", "10", "tomorrow 19:00").startswith("council has")
        late = await client.start(stream("late", valley.homes[8][1], ((5000, 50.0),)))
        assert (late.result, late.booking) == (Result.REFUSED, "council")
        assert (await client.session("early")).grant.state is State.ACTIVE
        booking(valley, "cancel", "council")
        await asyncio.sleep(3)
        assert await start("later", 5000) is Result.OK

    valley.play(story)


@pytest.mark.realtime
def test_a_late_viewer_of_a_booked_title_gets_its_rate_from_the_origin_although_streams_are_refused(roofs, tmp_path):
    (television := tmp_path / "television").mkdir()
    (write_title(television / "council") / "large.m4s").write_bytes(bytes(40_000_000))
    valley = Valley(roofs).start()
    url = start_origin(valley.gateway, television)
    words = "add", "council", "--title", "council", "--mbps", "12", "--viewers", "1", "--at", "now", "--hours", "1"
    assert booking(valley, *words).startswith("council has 12 Mbps of the title council")

    def fetched_kbps():
        with valley.homes[7][0].entered():
            urlopen(f"{url}council/manifest.mpd").close()
            with urlopen(f"{url}council/large.m4s") as answer:
                for seconds in 8, 4:  # The first spell is for the shares to settle.
                    since, size = time.monotonic(), 0
                    while time.monotonic() < since + seconds:
                        size += len(answer.read(16_000))
                return size / 125 / (time.monotonic() - since)

    async def story(client):
        async def start(name, kbps):
            return (await client.start(stream(name, valley.homes[8][1], ((kbps, 50.0),)))).result

        assert (await start("early", 5300), await start("late", 500)) == (Result.OK, Result.REFUSED)
        assert sum(await rates([valley.transfer(8), valley.transfer(9)])) > 9000
        assert await asyncio.to_thread(fetched_kbps) > 10_000
        assert (await client.session("early")).grant.state is State.ACTIVE

    valley.play(story)
