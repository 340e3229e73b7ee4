"""What one tail is believed to carry, out of real time."""

import asyncio
import math
from ipaddress import ip_address
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from airfare.radio.linux.kernel import KernelRoute
from airfare.radio.linux.plain import links, scout
from airfare.radio.linux.plain.link import PlainLink, SentBytes
from airfare.radio.linux.plain.targets import Target
from tests.radio.linux.test_figures import ADDRESSES, sector

WAY = KernelRoute(1, ADDRESSES["farm"])


def busy_tail():
    link, homes = PlainLink("tail"), (ip_address(f"10.64.{number}.2") for number in range(8))
    link.way = WAY
    link.seat(0, [Target(WAY, each, each, each, 0, 0) for each in homes])
    return link


def links_beside(tmp_path, monkeypatch, in_reach):
    for module in links, scout:
        monkeypatch.setattr(module, "Pinger", lambda **_: SimpleNamespace(sockets={}, send=lambda *_, **__: None))
    interfaces, gaps = [sector(tmp_path, "20", in_reach)], SimpleNamespace(greetings=None)
    plain = links.PlainLinks(interfaces, None, gaps, None, lambda: None, shapes=True)
    plain._scout.router(0, WAY)
    return plain


@pytest.mark.parametrize(("in_reach", "is_fenced"), [("hill", True), ("farm", False)])
def test_a_tail_has_no_fence_once_its_first_router_is_a_neighbour_again(tmp_path, monkeypatch, in_reach, is_fenced):
    assert links_beside(tmp_path, monkeypatch, in_reach)._needs_a_fence(busy_tail()) == is_fenced


STALE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="only its fence is lifted")


@pytest.mark.parametrize(("in_reach", "limit_kbps"), [("hill", 2000), pytest.param("farm", None, marks=STALE)])
def test_a_tail_limits_no_grant_once_its_first_router_is_a_neighbour_again(tmp_path, monkeypatch, in_reach, limit_kbps):
    plain = links_beside(tmp_path, monkeypatch, in_reach)
    plain._links["tail"] = link = busy_tail()
    link.autorate.kbps, link.autorate._rise_at = 2000, math.inf
    plain._ticked = SimpleNamespace(wait=AsyncMock(side_effect=[True, False]), clear=lambda: None)
    nothing = AsyncMock(return_value={})
    asyncio.run(plain._keep_learning(SimpleNamespace(sent_bytes=nothing, busy_addresses=nothing, order=lambda _: None)))
    assert link.limit_kbps == limit_kbps


def test_a_relay_that_has_run_late_takes_no_average_over_its_pause_for_a_capacity():
    """A download of 20 Mbps begins just before a pause of 3 s ends."""
    link, fences_kbps = busy_tail(), []
    for each in link.panel.members:
        each.hear(0, each.ping(0))
    link.seat(0, link.panel.members)
    for tick in *range(10, 20), *range(50, 60):
        link.panel.note_echo(tick / 10, link.panel.members[0], tick / 10 - 0.08, 0.08)
        link.learn(tick / 10, SentBytes(250_000, 250_000) if tick >= 50 else SentBytes(), None)
        fences_kbps.append(link.autorate.fence_kbps)
    assert 12_000 < min(fences_kbps) < 20_000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no ping shows who is behind a queue that has drained")
def test_a_limit_that_was_learned_on_one_branch_leaves_room_for_a_viewer_on_another():
    link = busy_tail()
    link.autorate.kbps = 2000
    link.welcome("10.65.0.2")
    assert link.limit_kbps is None
