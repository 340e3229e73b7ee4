from contextlib import closing
from datetime import datetime, timedelta

import pytest

from airfare.history.sums import DOWNLOADS_S, VIEWERS_S, Subject
from airfare.history.writer import Minute, Writer
from airfare.model.history import Kind
from tests.daemon.rooftops import chain
from tests.history.minutes import NORTH, USUAL, household, link
from tests.map.conftest import browser
from tests.radio.linux.conftest import namespace, roofs

__all__ = ["browser", "namespace", "roofs"]


@pytest.fixture(scope="module")
def gateway(tmp_path_factory):
    """Yesterday, its link fell from 40 to 10 Mbps between 20:50 and 21:10."""
    eight = datetime.now().replace(hour=20, minute=0, second=0, microsecond=0) - timedelta(1)
    with chain(tmp_path_factory.mktemp("history"), "ab") as (relay, _), closing(Writer()) as writer:
        for number in range(120):
            is_faded = 50 <= number < 70
            sums = {
                NORTH: link("north", 10 if is_faded else 40, 60 * is_faded, gain=0.5),
                Subject(Kind.HOUSEHOLD, "10.64.7.2/32"): household("the mill", 2 if is_faded else 6, 60 * is_faded),
            }
            sums[NORTH].figures[VIEWERS_S] = 60 * (9 if number >= 60 else 4)
            sums[NORTH].figures[DOWNLOADS_S] = 60
            writer.write(Minute(eight.timestamp() + 60 * number, 60, sums), relay.folder / "disk/history.db", USUAL)
        yield relay
