"""Two live relays lose each other's datagrams, and what each knows of the other comes by the way round through w."""

import pytest

from airfare.protocol.transport.peers import Peers
from airfare_lab.scenario import Control, Crash
from tests.protocol.meshes import link, start
from tests.protocol.test_silent_neighbours import BOTH_WAYS, WRONG, admitted_at
from tests.protocol.test_witnesses import around

FAST = Control(5, 1)


def run_the_older_release(monkeypatch, name):
    """Has a relay give no name with its epoch, which is how its neighbours know release 1.0.0."""
    named = Peers._named
    monkeypatch.setattr(Peers, "_named", lambda peers, parts: parts if peers.name == name else named(peers, parts))


def test_a_relay_promises_nothing_for_a_link_that_the_older_release_guards(monkeypatch):
    run_the_older_release(monkeypatch, "B")
    events = start(0, "Bb", "rival", "50"), start(20, "aA", "ours", "400")
    _, lines = around(BOTH_WAYS, (15, 35), *events, links=[link("wb", channel=4, cost=9)])
    assert admitted_at(lines, "ours") > 35


def test_nobody_vouches_for_a_relay_of_the_older_release_which_would_keep_to_no_share_on_its_return(monkeypatch):
    run_the_older_release(monkeypatch, "b")
    events = start(0, "bB", "rival", "50"), Crash(15, "b"), start(20, "aA", "ours", "400")
    assert admitted_at(around((), (0, 50), *events)[1], "ours") > 55


@pytest.mark.parametrize("pair", ["ab", "Ab"])
@pytest.mark.parametrize("fades_at", [18 + sixth / 6 for sixth in range(6)])
def test_a_start_is_not_admitted_on_a_testimony_from_before_it_was_sent(fades_at, pair):
    events = start(0, "bB", "rival", "50"), start(0, "aA", "tiny", "50"), start(14, "aA", "big", "600")
    events += (start(fades_at + 0.2, "aA", "ours", "300", priority=5),)
    more = {"rival": link("bB", ((0, 1), (fades_at, 0.06))), "pair": pair, "control": FAST}
    assert not around([pair, pair[::-1]], (10, 25), *events, **more)[0] & WRONG
