from contextlib import closing

import pytest
from msgspec.structs import replace

from airfare.model.stream import Explain
from airfare.model.words import explanation_words
from airfare_lab import record, wifi
from airfare_lab.audit import Audit
from airfare_lab.report.page import page
from airfare_lab.scenario import Crash, Fade, Link, Scenario, Signal, Site, Start
from airfare_lab.wifi import ns3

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
def test_the_audit_and_the_report_show_what_was_delivered_and_judge_no_promise_about_time():
    scenario = chain(3, Crash(2, "b"))
    audit = Audit(scenario, wifi.simulate(scenario))
    assert set(audit.verdict.breaches) == {"base", "version", "durability", "prices", "driver"}
    assert 0.2 < audit.verdict.figures.loss < 0.6
    assert "reached viewers" in page(audit)


@needs_ns3
@pytest.mark.parametrize("bridged", [False, True])
def test_a_fade_that_the_driver_hides_costs_upper_layers_for_a_moment_and_spares_the_base(bridged):
    link = Link("a", "b", 36, 10, ((0, 11.8),), mcs=1, fades=(Fade(3, mcs=0),))
    ladder = ((500, 55.0), (2000, 70.0), (4000, 82.0), (8000, 91.0))
    scenario = replace(chain(9, bridged=bridged), links=(link,), ladders={"news": ladder})
    seconds = packets(wifi.simulate(replace(scenario, events=(Start(0, "s", "a", "b", "news"),))))
    assert seconds[3].got[3] > 0
    assert all(second.got[0] == second.sent[0] > 0 for second in seconds.values())
    assert seconds[9].got == seconds[9].sent
    assert seconds[9].sent[3] == 0 < seconds[9].sent[1]


def a_fade_to_a_tenth(bridged):
    """Returns each second's packets. The fade comes at 4 s, and leaves room for the base layer alone."""
    link = Link("a", "b", 36, 10, ((0, 59.4),), mcs=7, fades=(Fade(4, mcs=0),))
    ladder = ((3000, 55.0), (8000, 70.0), (16000, 82.0), (30000, 91.0))
    scenario = replace(chain(7, bridged=bridged), links=(link,), ladders={"news": ladder})
    return packets(wifi.simulate(replace(scenario, events=(Start(0, "s", "a", "b", "news"),))))


@needs_ns3
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/a-sudden-fade-on-wifi.md")
def test_a_sudden_deep_fade_costs_no_base_packets():
    assert all(second.got[0] == second.sent[0] for second in a_fade_to_a_tenth(bridged=False).values())


@needs_ns3
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/a-sudden-fade-on-wifi.md")
def test_behind_a_bridged_radio_the_sender_has_slowed_down_2_s_after_a_deep_fade():
    assert not any(a_fade_to_a_tenth(bridged=True)[7].sent[1:])


@needs_ns3
def test_why_and_the_status_show_the_guess_beside_what_was_learned():
    link = Link("a", "b", 36, 10, ((0, 2.0),), mcs=0)
    scenario = replace(chain(3), links=(link,), events=(Start(0, "s", "a", "b", "news"),))
    replies = []
    with closing(wifi.World(scenario)) as world:
        world.run_until(1)
        host = world.rooftops["a"].host
        host.ask(Explain("s"), replies.append)
        world.run_until(2)
    [status], [reply] = host.relay.status().links, replies
    assert (status.capacity_kbps, status.guess_kbps) == (1480, 2000)
    assert "1.48 Mbps, learned from a first guess of 2." in " ".join(explanation_words(reply.grant, reply.explanation))


@needs_ns3
def test_probes_that_a_dead_neighbour_leaves_unanswered_are_no_congestion():
    with closing(wifi.World(chain(12, Crash(1, "c"), bridged=True))) as world:
        world.run_until(12)
    estimators = [each.estimators for rooftop in world.rooftops.values() for each in rooftop.interfaces.values()]
    assert min(estimator.share for each in estimators for estimator in each.values()) > 0.3


@needs_ns3
def test_hidden_senders_lose_less_once_their_relays_have_chosen_rts():
    def lost(**keys):
        scenario = replace(
            chain(2, **keys),
            relays=tuple(map(Site, "abcde")),
            links=tuple(Link(end, "b", 36, 10, ((0, 59.4),), mcs=7) for end in "acde"),
            signals=tuple(Signal(end, "b", -60) for end in "acde"),
            ladders={"heavy": ((10_000, 55.0),)},
            events=tuple(Start(0, end, end, "b", "heavy") for end in "acde"),
        )
        lines = [line for line in wifi.simulate(scenario) if isinstance(line, record.Packets)]
        return sum(line.sent[0] - line.got[0] for line in lines)

    assert lost() < lost(choose_rts=False)


@needs_ns3
def test_fast_fading_lets_a_relay_that_is_just_out_of_reach_be_heard():
    def heard(**keys):
        scenario = chain(1, **keys)
        with closing(wifi.World(replace(scenario, signals=(*scenario.signals, Signal("a", "c", -82.5))))) as world:
            world.run_until(1)
        [interface] = world.rooftops["a"].interfaces.values()
        return set(interface.discovery.in_reach(1))

    assert (heard(), heard(rician_db=10)) == ({"b"}, {"b", "c"})


@needs_ns3
def test_codel_drops_packets_from_a_queue_that_the_plain_driver_rides_out():
    def lost(**keys):
        link = Link("a", "b", 36, 10, ((0, 11.8),), mcs=1, fades=(Fade(1, mcs=0), Fade(2)))
        scenario = replace(chain(3, **keys), links=(link,), ladders={"news": ((7000, 55.0),)})
        seconds = packets(wifi.simulate(replace(scenario, events=(Start(0, "s", "a", "b", "news"),))))
        return sum(second.sent[0] - second.got[0] for second in seconds.values())

    assert lost() == 0 < lost(codel=True)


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
    monkeypatch.setattr(ns3, "find_program", lambda name: None)
    with pytest.raises(wifi.CannotPlay, match="make ns3"):
        wifi.simulate(chain(1))
