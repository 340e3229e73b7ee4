"""A gap is booked on the channel of its first hop, so its two ends give it different channels."""

from random import Random

import pytest
from msgspec.structs import replace

from airfare.model.stream import MAX_CHANNEL, Result
from airfare.protocol.relay import Relay
from airfare_lab.scenario import Control, Crash, Pause, Restart, Resume
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import kept_promises, link, mesh, rates, replies, start


def with_own_channels(is_cable):
    class OwnChannels(Relay):
        """Each relay numbers each of its links in a way that no other does."""

        def survey(self, now, survey):
            first = MAX_CHANNEL * is_cable + 10 * (1 + "abcd".index(self._roles.peers.name))
            links = {
                name: replace(each, channel=first + each.channel, is_gap=True) for name, each in survey.links.items()
            }
            hears = frozenset((name, first + channel) for name, channel in survey.hears)
            super().survey(now, replace(survey, links=links, hears=hears, has_cables=is_cable))

    return OwnChannels


def fault(rng):
    relay, at = rng.choice("abcd"), rng.uniform(8, 12)
    back_at = at + rng.uniform(0.5, 6)
    if rng.random() < 0.3:
        return Pause(at, relay), Resume(back_at, relay)
    return Crash(at, relay), Restart(back_at, relay, rng.choice(["kept", "empty"]))


@pytest.mark.parametrize("is_cable", [False, True])
@pytest.mark.parametrize("seed", range(8))
def test_streams_keep_their_seats_and_resume_after_a_fault_on_links_whose_ends_number_them_differently(seed, is_cable):
    rng = Random(seed)
    ends = rng.choice(["ad", "da", "bd", "ca"])
    links = [link(each, mbps=1.2, channel=number) for number, each in enumerate(("ab", "bc", "cd"), 1)]
    starts = start(1, ends, "first"), start(2, ends, "second"), start(30, ends, "third", priority=1)
    scenario = mesh(links, *starts, *fault(rng), seed=seed, control=Control(rng.choice([5, 150]), 5))
    _, lines = kept_promises(scenario, make_relay=with_own_channels(is_cable))
    assert [each.result for each in replies(lines)] == [Result.OK, Result.OK, Result.REFUSED]
    assert [rates(lines, name)[-1].kbps for name in ("first", "second")] == [500, 500]


@pytest.mark.parametrize("was_watching", [False, True])
def test_a_dead_relay_across_a_gap_holds_up_no_start_to_another_on_the_same_cable(was_watching):
    before = [start(1, "ab", "first")] * was_watching
    scenario = mesh(["ab", "ac", "ad"], *before, Crash(8, "b"), start(11, "ac"), control=Control(5, 1))
    *_, answer = replies(Simulation(scenario, make_relay=with_own_channels(is_cable=True)).finish())
    assert answer.result is Result.OK and answer.t < 16
