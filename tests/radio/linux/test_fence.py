"""The share of a channel to which an interface is paced."""

import pytest

from airfare.protocol.ports import Link, LinkUse
from airfare.radio.linux.shaping.fence import LEAST_SHARE, share_of_air


def share(reserved_kbps, load, lent=False):
    return share_of_air({"b": Link(36, 20_000)}, {"b": LinkUse(reserved_kbps, 500, load, 0.05, lent=lent)})


@pytest.mark.parametrize("kbps", [500, 4000, 9000])
def test_two_hops_of_one_stream_fit_in_their_channel_together(kbps):
    assert 0.94 < 2 * share(kbps, load=2 * kbps / 20_000) <= 0.96


def test_an_interface_keeps_its_pace_when_it_is_alone_idle_or_carries_only_borrowers():
    assert share(4000, load=0.2) == share(4000, load=0.4, lent=True) == share_of_air({"b": Link(36, 20_000)}, {}) == 1


@pytest.mark.parametrize("load", [0.95, 3])
def test_an_interface_has_room_for_its_own_grants_even_when_another_link_has_faded(load):
    assert share(12_000, load) * 20_000 >= 12_000 * 1.05


def test_a_thin_stream_in_a_full_group_leaves_its_link_room_for_other_traffic():
    assert share(200, load=0.95) == LEAST_SHARE
