"""When the stand-in for a rival that cannot be heard begins to count as a running stream."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from airfare.protocol.allocation.facts import LinkLoad
from airfare.protocol.zones.messages import SignOfLife
from airfare.protocol.zones.unheard import UnheardRivals

RIVAL, BEACONS_AT = 7, 100


def steward_that_seeks_a_rival(since):
    """Its one link had a base load of 0.9 under the last steward, and its books explain none of that."""
    roll = Mock(sought={RIVAL: since}, members={}, sign_of=lambda _: SignOfLife.PRESENT, covering=lambda _: [])
    links = Mock(reading_of=lambda _: (None, SimpleNamespace(earlier_base_load=0.9)))
    links.__iter__ = lambda _: iter([SimpleNamespace(owners=1, facts=None)])
    allocator = Mock(load_of=lambda _: LinkLoad((), 0, 0, 0))
    return UnheardRivals(roll, links, allocator), allocator


@pytest.mark.parametrize(("sought_s", "counts_after_s"), [(0, 7), (60, 3)], ids=["just missed", "after a partition"])
def test_it_preempts_nobody_until_a_dead_rival_would_have_shown_and_a_live_one_could_have_rejoined(
    sought_s, counts_after_s
):
    unheard, allocator = steward_that_seeks_a_rival(BEACONS_AT - sought_s)
    for after_s, layers in (0, 0), (counts_after_s - 0.1, 0), (counts_after_s, 1):
        unheard.review(BEACONS_AT + after_s)
        assert allocator.set_path.call_args.args[0].sending == layers
