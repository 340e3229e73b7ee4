"""The limits that a relay's tails share in a stated tree."""

from ipaddress import ip_address

import pytest
from msgspec import convert

from airfare.model.households import Households
from airfare.model.stream import Name
from airfare.model.tree import StatedLink, StatedTree
from airfare.protocol.ports import Link, LinkUse
from airfare.radio.linux.plain.stated import StatedTails

TREE = StatedTree(
    [
        StatedLink("hill", ("10.64.0.0/16",), 50),
        StatedLink("north", ("10.64.1.0/24",), 40, channel="36"),
        StatedLink("south", ("10.64.2.0/24",), 20, channel="36"),
        StatedLink("barn", ("10.64.1.7/32",), 10, station=True),
    ]
)
TAILS = StatedTails(Households(tree=TREE))


def limits(channels, found=None, uses=None):
    links = {name: Link(channel, 1e6) for name, channel in channels.items()}
    return {
        name: dict(each.shared_limits)
        for name, each in TAILS.with_shared_limits(links, found or {}, uses or {}).items()
    }


def test_a_link_whose_prefixes_lie_within_anothers_is_behind_it_and_only_the_innermost_are_fenced():
    assert [each.name for each in TAILS.way_to(ip_address("10.64.1.7"))] == ["hill", "north", "barn"]
    assert TAILS.fenced == ["south", "barn"]


def test_tails_share_their_tower_and_their_channel_and_a_slow_station_fills_its_sector_sooner():
    found = limits({"south": 1, "barn": 1}, {"hill": 30_000})
    shared = found["south"].keys() & found["barn"].keys()
    assert sorted((found["south"][each], found["barn"][each]) for each in shared) == [(20_000, 10_000), (30_000,) * 2]


def test_a_limit_over_links_that_have_different_stewards_is_split_and_covers_their_base_layers():
    found = limits({"hill": 1, "south": 2}, uses={"hill": LinkUse(40_000, 38_000, 0, 0)})
    ((number, kbps),) = found["hill"].items()
    assert (kbps, found["south"][number]) == (45_000, 5000)


@pytest.mark.parametrize("name", ["Mühle", "Вышка", "x" * 200])
def test_a_name_in_any_script_gives_a_tail_that_relays_can_name(name):
    tails = {StatedLink(each).tail for each in (name, name[:-1] + "é", "Muhle")}
    assert len(convert(tails, set[Name])) == 3
