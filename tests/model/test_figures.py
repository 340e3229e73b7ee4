import pytest
from msgspec.structs import replace

from airfare.model.figures import LinkFigures, link_figures, named_groups
from airfare.model.status import LinkStatus, PlainLinkStatus, RadioStatus, RelayStatus
from airfare.model.stream import GroupStatus
from airfare.radio.linux.plain.checks import check_plain_links

FIRST_HOP = GroupStatus(36, (("a", "n1"),), load=0.1, price=0)
BEYOND = replace(FIRST_HOP, load=0.8, price=0.2)
BUSY = LinkStatus("n1", 36, 57_000, 7600, 2, (FIRST_HOP, BEYOND), 70_000, is_tail=True, limit_kbps=19_000, price=0.2)
SECTOR = PlainLinkStatus("n1", is_tail=True, limit_kbps=9500, is_learned=True, first_hop_kbps=57_000)


def figures(links, *plain_links):
    return link_figures(RelayStatus("a", True, {}, (), links, 0, {}, radio=RadioStatus(plain_links=plain_links)))


def test_a_faded_sector_has_the_limit_in_force_as_its_capacity_and_the_load_of_its_fullest_part():
    assert figures((BUSY,), SECTOR) == {"n1": LinkFigures(9500, None, 7600, 2, 0.8, 0.2)}


@pytest.mark.parametrize("links", [(), (replace(BUSY, capacity_kbps=7000),)])
def test_a_first_hop_that_is_slower_than_the_limit_is_the_capacity_for_doctor_too(links):
    sector = replace(SECTOR, first_hop_kbps=7000)
    assert figures(links, sector)["n1"].capacity_kbps == 7000
    [finding] = check_plain_links(RadioStatus(plain_links=(sector,)), 7401)
    assert "its first hop carries only 7.0 Mbps, and the routers after it 9.5 Mbps" in finding.fact


def test_a_link_with_no_stream_has_figures_only_if_it_has_a_limit_and_then_no_load():
    fenced = replace(SECTOR, first_hop_kbps=None, is_only_fenced=True)
    assert figures((), fenced, PlainLinkStatus("other", True, first_hop_kbps=57_000)) == {"n1": LinkFigures(9500)}


def test_the_groups_of_a_first_hop_and_of_the_routers_after_it_are_kept_apart():
    assert list(dict(named_groups(BUSY.groups)).values()) == [FIRST_HOP, BEYOND]
