import asyncio

import pytest

from . import always
from .drawn import drawn
from .history import History
from .mesh import free_ports
from .stage import perform
from .upgrade import rolling_upgrade


@pytest.mark.realtime
def test_clients_get_no_wrong_answer_while_relays_fail(tmp_path):
    """The promises about time are left to `make outside`, which needs a quiet machine."""
    run = drawn("short", 8, 40, ("power-cut-empty-disk", "deep-fade", "crash-loop"), seconds=30, steady_state_s=0)
    history = History(asyncio.run(perform(run, 1, tmp_path, free_ports(8))))

    assert not history.record.hung
    assert [case for promise in always.PROMISES for case in promise(history) if not case.kept] == []
    survivors = [listing for listing in history.looks("list") if listing.sent > history.record.faults[-1].ended]
    assert sum(len(listing.answer) for listing in survivors) > 10


@pytest.mark.realtime
def test_clients_get_no_wrong_answer_while_a_mesh_is_upgraded_and_rolled_back(tmp_path):
    run = rolling_upgrade("short", relays=4, households=20, gap_s=3, steady_state_s=0)
    history = History(asyncio.run(perform(run, 1, tmp_path, free_ports(4))))

    assert not history.record.hung
    assert [case for promise in always.PROMISES for case in promise(history) if not case.kept] == []
    assert sum(len(listing.answer) for listing in history.looks("list")) > 100
