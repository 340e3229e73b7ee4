import pytest
from msgspec.structs import replace

from airfare.lab import record, wifi
from airfare.lab.scenario import Crash, Link, Scenario, Signal, Site, Start
from airfare.lab.wifi import ns3

needs_ns3 = pytest.mark.skipif(ns3.find_program() is None, reason="run `make ns3` to test on an 802.11 MAC")

LADDER = ((500, 55.0), (1000, 70.0), (2000, 82.0))
PACKETS_PER_KBIT = 1000 / 8 / 1316


def chain(duration_s, *events, **keys):
    """Three relays, of which the two ends are hidden from each other."""
    return Scenario(
        duration_s=duration_s,
        relays=tuple(map(Site, "abc")),
        links=tuple(Link(a, b, 36, 10, ((0, 59.4),), mcs=7) for a, b in ("ab", "bc")),
        signals=(Signal("a", "b", -60), Signal("b", "c", -60)),
        ladders={"news": LADDER},
        events=(Start(0, "s", "a", "c", "news"), *events),
        **keys,
    )


def packets(lines):
    return {line.t: line for line in lines if isinstance(line, record.Packets)}


@needs_ns3
def test_a_viewer_gets_the_packets_that_were_granted():
    lines = wifi.simulate(chain(5))
    last = packets(lines)[5]
    assert last.got == last.sent
    assert last.sent == pytest.approx([kbps * PACKETS_PER_KBIT for kbps in (500, 500, 1000)], rel=0.2)
    airtimes = [line.control for line in lines if isinstance(line, record.Airtime)]
    assert len(airtimes) == 3 * 5
    assert all(0 < share < 0.05 for share in airtimes)


@needs_ns3
def test_a_seed_gives_one_record():
    assert wifi.simulate(chain(2)) == wifi.simulate(chain(2)) != wifi.simulate(chain(2, seed=2))


@needs_ns3
def test_a_crashed_relay_carries_nothing():
    lines = wifi.simulate(chain(3, Crash(2, "b")))
    assert sum(packets(lines)[3].sent) > 0
    assert sum(packets(lines)[3].got) == 0


@needs_ns3
def test_a_scenario_without_signals_is_turned_away():
    with pytest.raises(wifi.CannotPlay, match="signals"):
        wifi.simulate(replace(chain(1), signals=()))


def test_without_ns3_it_says_how_to_get_it(monkeypatch):
    monkeypatch.setattr(ns3, "find_program", lambda: None)
    with pytest.raises(wifi.CannotPlay, match="make ns3"):
        wifi.simulate(chain(1))
