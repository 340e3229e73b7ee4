"""The links that leave by one cable share it, whatever their channels."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from airfare.protocol.constants import MAX_LOAD
from airfare.protocol.ports import Link, LinkUse
from airfare.radio.linux.cables import sharing_a_cable
from airfare.radio.linux.interface import Interface, PlainRouter
from airfare.radio.linux.kernel import KernelRoute
from airfare.radio.settings import InterfaceSettings

CABLE_KBPS = 10_000


def shared(*streams):
    """Takes each link's base layers and all that it has reserved. Returns its limit, and that for upper layers."""
    links = {str(n): Link(5000 + n, CABLE_KBPS) for n, _ in enumerate(streams)}
    uses = {str(n): LinkUse(reserved, base, 0, 0) for n, (base, reserved) in enumerate(streams)}
    for link in sharing_a_cable("eth0", CABLE_KBPS, links, uses).values():
        [(number, kbps)] = link.shared_limits
        yield MAX_LOAD * kbps, min(MAX_LOAD, 1 - dict(link.households_parts).get(number, 0)) * kbps


@given(st.lists(st.integers(0, 2000), min_size=2, max_size=4))
def test_a_start_may_take_just_what_the_other_links_base_layers_leave(bases):
    for own, (most_kbps, _) in zip(bases, shared(*((each, each) for each in bases)), strict=True):
        assert abs(most_kbps - own - (MAX_LOAD * CABLE_KBPS - sum(bases))) < 5


@given(st.lists(st.integers(5000, 9000), min_size=2, max_size=5))
def test_admitted_streams_on_several_channels_do_not_keep_each_other_preempted(bases):
    for own, (most_kbps, _) in zip(bases, shared(*((each, each) for each in bases)), strict=True):
        assert 1.006 * own < most_kbps < 1.02 * own


@pytest.mark.xfail(strict=True, reason="no steward sees the ranks of both")
def test_of_two_neighbours_streams_that_no_longer_fit_on_their_cable_one_is_preempted():
    assert min(most_kbps for most_kbps, _ in shared((6000, 6000), (6000, 6000))) < 6000


def test_a_capacity_files_figures_are_shared_only_by_the_links_through_one_router(tmp_path):
    interface = Interface("gw", InterfaceSettings("eth0", capacity_file=tmp_path / "mbps"), [bytes(16)], True)
    interface.note_plain_routers(dict.fromkeys(("farm", "mill"), PlainRouter("barn", KernelRoute(1, None))))
    interface._kbps = {"barn": 5000, "abe": 5000, "zed": 5000}
    assert interface.cable_of("farm") == interface.cable_of("mill") == ("barn", 5000)
    assert interface.cable_of("abe") == ("eth0", None)


def test_upper_layers_take_what_is_free_and_are_sure_of_an_equal_part():
    (_, greedy), (_, modest) = shared((500, 9000), (500, 500))
    assert (round(greedy, -2), round(modest, -3)) == (9000, 5000)
    (_, greedy), (_, modest) = shared((500, 9000), (500, 4700))
    assert greedy + modest < 1.02 * MAX_LOAD * CABLE_KBPS
