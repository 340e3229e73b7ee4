"""The routers' open bugs that have no place beside a passing test. See docs/known-issues.md."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest

from airfare.protocol.constants import MAX_LENDING_GROUPS
from airfare.radio.capacity.estimator import LENT_CUTS
from airfare.radio.capacity.health import Strain
from airfare.radio.capacity.pressure import Pressure
from airfare.radio.linux.datapath.detour import lease_of
from airfare.radio.linux.datapath.tracked import Tracked
from airfare.radio.linux.loans import LoanSchedule
from airfare.radio.linux.shaping.classes import STREAMS, Classes, Shaper, class_id
from airfare.radio.linux.shaping.lending import Lender, Loans, Use
from airfare.radio.linux.shaping.throttle import Throttle
from tests.radio.linux.roofs import udp_socket
from tests.radio.linux.test_enforcer import PORT, V4, applied, bench, matched
from tests.radio.linux.test_lending import FIRST, HUNGRY, LAST, borrower, ceilings

__all__ = ["bench"]


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@open_bug("headers are taken to add 6%")
def test_a_sender_of_600_byte_payloads_gets_its_whole_grant():
    classes = Classes()
    classes.change({STREAMS.start: Shaper(1000, layered=True)}, [STREAMS.start], Loans())
    assert classes.tree[STREAMS.start].kbps >= 1000 * 642 / 600


@open_bug("a saved lease begins anew when it is loaded")
def test_a_saved_detour_diverts_nothing_while_no_relay_runs():
    assert not lease_of(["lo"]).elements


@open_bug("a throttle cuts deeper than a lender")
def test_other_traffic_gives_up_no_more_than_a_borrower_when_the_air_queues():
    throttle = Throttle()
    throttle.note(Pressure.CONGESTED, 20_000)
    throttle.step(0, 10_000)
    assert throttle.kbps >= LENT_CUTS[Strain.CONGESTED] * 10_000


@pytest.mark.realtime
@open_bug("a full queue drops single fragments")
def test_a_sender_far_over_its_grant_loses_only_whole_datagrams(bench):
    async def story(enforcer):
        enforcer.resume([matched("camera", 1000, protocol="udp", destination_port=PORT)])
        await applied(enforcer)
        with udp_socket(bench.here, V4) as out, udp_socket(bench.there, V4) as sink:
            sink.bind((V4, PORT))
            whole_bytes = 0
            for _ in range(100):  # However late a burst comes, it overflows the queue.
                for _ in range(10):
                    out.sendto(bytes(10_000), (V4, PORT))
                await asyncio.sleep(0.015)
                with contextlib.suppress(BlockingIOError):
                    whole_bytes += len(sink.recv(10_000))
        assert whole_bytes > 0.85 * bench.sent_bytes(class_id(STREAMS.start))

    bench.run(story)


@pytest.mark.realtime
@pytest.mark.parametrize("part", ["queue", "value"])
@open_bug("the checks read only classes and keys")
def test_a_streams_queue_or_its_value_in_a_map_is_put_back(bench, part):
    def state():
        return bench.here.run("tc qdisc show dev mesh0", "nft list table inet airfare")

    async def story(enforcer):
        enforcer.resume([matched("film", 1000)])
        await applied(enforcer)
        if part == "queue":
            bench.here.run(f"tc qdisc replace dev mesh0 parent {class_id(STREAMS.start)} handle 7777: pfifo")
        else:
            place = f"element inet airfare shaped_{state().split('map shaped_')[1].split()[0]}"
            bench.here.feed("nft -f -", [f"delete {place} {{ {V4} }}", f"add {place} {{ {V4} : 7777:1 }}"])
        await enforcer._check_queues(), await enforcer._check_tables(), await applied(enforcer)
        assert "7777:" not in state()

    bench.run(story)


@open_bug("a film's last reading stands for its next")
def test_a_download_has_the_airtime_of_a_film_that_has_just_finished_a_segment():
    film, download = borrower(4000, FIRST, g=10), borrower(1000, LAST, g=10)
    assert ceilings((film, Use(3000, queued=False)), (download, HUNGRY))[1] == pytest.approx(5000)


@open_bug("a stream's report names only its fullest groups, so its rise in another looks like a handover")
def test_the_airtime_of_a_rising_stream_with_many_groups_is_not_lent_too():
    lender, groups = Lender(), dict.fromkeys("ABCDEFGHIJ"[:MAX_LENDING_GROUPS], 10)
    for now, (far_kbps, spare) in enumerate([(1000, 0.7), (7000, 0.1)]):
        borrowers = {0: borrower(1000, LAST, spare, lendable=0.9, g=10), 1: borrower(far_kbps, LAST, **groups)}
        lender.note(now, dict.fromkeys(borrowers, HUNGRY))
        near_kbps = lender.lend(now, borrowers).streams[0].ceiling_kbps
    assert near_kbps + far_kbps < 9001


@open_bug("among many borrowers, loans are worked out less often")
def test_a_new_film_among_hundreds_has_a_loan_at_once(monkeypatch):
    monkeypatch.setattr("airfare.radio.linux.loans.time", SimpleNamespace(monotonic=lambda: 0))
    schedule = LoanSchedule([], borrowers := Tracked())
    borrowers.update({number: borrower(500, FIRST, g=1000) for number in STREAMS[1:500]})
    schedule.loans()
    borrowers[STREAMS.start] = borrower(500, FIRST, g=1000)
    assert STREAMS.start in schedule.loans().streams
