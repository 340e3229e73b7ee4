import asyncio

import pytest

from . import always
from .history import History
from .run import Plan, run


@pytest.mark.realtime
def test_clients_get_no_wrong_answer_while_relays_fail(tmp_path):
    """The promises about time are left to the long run, which needs a quiet machine."""
    plan = Plan(
        relays=8, households=40, seconds=30, calm_s=0, faults=("power-cut-empty-disk", "deep-fade", "crash-loop")
    )
    history = History(asyncio.run(run(plan, tmp_path)))

    assert [case for promise in always.PROMISES for case in promise(history) if not case.kept] == []
    survivors = [listing for listing in history.looks("list") if listing.sent > history.record.faults[-1].ended]
    assert sum(len(listing.answer) for listing in survivors) > 10
