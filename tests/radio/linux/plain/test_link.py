"""What one tail is believed to carry, out of real time."""

from ipaddress import ip_address
from types import SimpleNamespace

import pytest

from airfare.radio.linux.kernel import KernelRoute
from airfare.radio.linux.plain import links, scout
from airfare.radio.linux.plain.link import PlainLink
from airfare.radio.linux.plain.targets import Target
from tests.radio.linux.test_figures import ADDRESSES, sector

WAY = KernelRoute(1, ADDRESSES["farm"])


def busy_tail():
    link, homes = PlainLink("tail"), (ip_address(f"10.64.{number}.2") for number in range(8))
    link.way = WAY
    link.seat(0, [Target(WAY, each, each, each, 0, 0) for each in homes])
    return link


@pytest.mark.parametrize(("in_reach", "is_fenced"), [("hill", True), ("farm", False)])
def test_a_tail_has_no_fence_once_its_first_router_is_a_neighbour_again(tmp_path, monkeypatch, in_reach, is_fenced):
    for module in links, scout:
        monkeypatch.setattr(module, "Pinger", lambda **_: SimpleNamespace(sockets={}, send=lambda *_, **__: None))
    interfaces, gaps = [sector(tmp_path, "20", in_reach)], SimpleNamespace(greetings=None)
    plain = links.PlainLinks(interfaces, None, gaps, None, lambda: None, shapes=True)
    plain._scout.router(0, WAY)
    assert plain._needs_a_fence(busy_tail()) == is_fenced


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no ping shows who is behind a queue that has drained")
def test_a_limit_that_was_learned_on_one_branch_leaves_room_for_a_viewer_on_another():
    link = busy_tail()
    link.autorate.kbps = 2000
    link.welcome("10.65.0.2")
    assert link.limit_kbps is None
