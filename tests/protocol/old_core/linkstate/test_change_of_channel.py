"""What a restarted relay owes follows its link to another channel."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec import msgpack

from airfare.protocol.clock import Clock
from airfare.protocol.linkstate.base_loads import CHANNELS_KEY, DISK_KEY, BaseLoad, BaseLoads

US, NEIGHBOUR, OLD, NEW = 1, 2, 36, 40


@pytest.mark.parametrize(("its_epoch", "debtors"), [(7, {US}), (8, {US, NEIGHBOUR})])
def test_each_end_that_has_restarted_owes_its_base_load_on_the_new_channel(its_epoch, debtors):
    saved = [((US, OLD), BaseLoad(3, 800)), ((NEIGHBOUR, OLD), BaseLoad(7, 800))]
    peers = SimpleNamespace(clock=Clock(0), tag=US, by_tag={})
    loads = BaseLoads(peers, Mock(image={DISK_KEY: msgpack.encode(saved)}), lambda: None)
    loads.on_verified(SimpleNamespace(tag=NEIGHBOUR, epoch=its_epoch, channels={NEW}))
    assert loads.owed(NEW) == dict.fromkeys(debtors, 800)


@pytest.mark.parametrize(
    ("before", "now", "owed"),
    [((OLD,), (NEW,), {US: 800}), ((OLD, NEW), (NEW, OLD), {US: 800}), ((OLD, NEW), (OLD, NEW), {})],
)
def test_a_relay_owes_on_its_new_channel_before_its_neighbour_is_back(before, now, owed):
    image = {DISK_KEY: msgpack.encode([((US, OLD), BaseLoad(3, 800))]), CHANNELS_KEY: msgpack.encode(before)}
    loads = BaseLoads(SimpleNamespace(clock=Clock(0), tag=US, by_tag={}), Mock(image=image), lambda: None)
    loads.on_channels(now)
    assert loads.owed(NEW) == owed
