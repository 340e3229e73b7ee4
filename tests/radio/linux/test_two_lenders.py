"""Two real homes lend the spare airtime of one link."""

import re
import time

import pytest

from airfare.model.stream import Borrowing, Match, Stream
from airfare.radio.linux.shaping.classes import STREAMS, class_id
from tests.radio.linux.roofs import LADDER, PORT, start, wait
from tests.radio.linux.traffic import Download

pytestmark = pytest.mark.realtime


def test_a_resting_film_of_another_home_leaves_a_download_most_of_the_link(roofs):
    def ceiling_kbps():
        shown = roofs["a"].namespace.run(f"tc class show dev to-b classid {class_id(STREAMS.start)}")
        found = re.search(r"ceil (\d+)Kbit", shown)
        return int(found[1]) if found else 0

    def borrow(home, to, borrows):
        wanted = Stream("s", roofs[to].v4, LADDER, time.time(), match=Match("tcp", borrows=borrows))
        roofs.play(home, lambda client: start(client, wanted))

    roofs.wire("a", "b", "mbps = 40\nchannel = 36\nlearn = false")
    roofs.route("ab"), roofs.route("ba")
    roofs.start()
    borrow("b", "a", Borrowing.FIRST), borrow("a", "b", Borrowing.LAST)
    roofs.stack.callback(Download(roofs["a"].namespace, roofs["b"].namespace, roofs["b"].v4, PORT).close)
    wait(lambda: 28_000 < ceiling_kbps() < 35_000, "a loan of most of the spare airtime")
