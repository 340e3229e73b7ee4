"""A start is refused only for base layers that were really there, at one moment and each on one path."""

import pytest

from airfare_lab.scenario import Crash, Hearing, Stop
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import link, mesh, replies, start

LADDERS = {"film": ((3500, 50.0),), "news": ((3000, 50.0),), "tiny": ((100, 50.0),)}


def answer_to_the_news(links, *events, **more):
    scenario = mesh(links, *events, ladders=LADDERS, reroute_s=2, duration_s=70, **more)
    place = next(place for place, event in enumerate(scenario.events) if getattr(event, "stream", None) == "news")
    return next(reply.result for reply in replies(Simulation(scenario).finish()) if reply.event == place)


def wires(*pairs):
    return [link(ends, 100, channel=channel) for channel, ends in enumerate(pairs, 2)]


def test_a_stream_that_is_rerouted_within_the_group_does_not_count_as_gone_and_as_there():
    links = [link("ab", 10), link("ac", 10, cost=5), link("bp", 1000), *wires("pd", "cd", "aw", "ax")]
    events = start(0, "ad", "film", "film"), Crash(6, "p"), start(7, "ab", "news", "news")
    assert answer_to_the_news(links, *events) == "ok"


def test_streams_that_never_ran_together_are_not_added_up():
    """The start waits beside the dead relay, while a viewer elsewhere on its route changes channel."""
    links = [link("ab", 10), link("bc", channel=2), link("cd", 5, channel=3), link("dp", channel=3)]
    links += [link("aw", channel=4), link("ax", channel=5)]
    channels = [start(t, "ab", f"channel{t}", "film") for t in (0, 11, 17)]
    events = Crash(3, "p"), start(6, "ad", "news", "news"), Stop(10, "channel0"), Stop(16, "channel11")
    assert answer_to_the_news(links, *channels, *events) == "ok"


def test_a_stream_that_runs_on_a_detour_does_not_count_on_its_broken_path_too():
    links = [link("qd", 10), link("ed", 10), link("zd", 10), *wires("ap", "pq", "ab", "bc", "ce", "aw", "zy")]
    events = start(0, "ad", "film", "film"), Crash(6, "p"), start(9, "zd", "news", "news")
    assert answer_to_the_news(links, *events) == "ok"


@pytest.mark.slow
@pytest.mark.parametrize("sent_at", [12.5, 13, 13.5, 14])
def test_a_stream_that_is_moving_counts_on_one_of_its_paths(sent_at):
    links = [link("ap", ((0, 0), (10, 100)), channel=20), link("pd", 10), link("gd", 10), link("zd", 10)]
    links += wires("ab", "bc", "ce", "ef", "fg", "zy")
    assert answer_to_the_news(links, start(3, "ad", "film", "film"), start(sent_at, "zd", "news", "news")) == "ok"


def test_a_stream_that_has_stopped_does_not_count_at_a_capacity_that_its_link_has_later():
    links = [link("ab", 10), link("cd", 10), link("ce", ((0, 10), (25, 4))), *wires("cw", "cx")]
    events = start(0, "ce", "film", "film"), start(0, "ab", "tiny", "tiny"), start(0, "ce", "other", "tiny")
    events += Crash(12, "a"), start(14, "cd", "news", "news"), Stop(17, "film")
    assert answer_to_the_news(links, *events, hears=(Hearing("a", "c", 1),)) == "ok"
