"""The tap's counts at the two ends of a real link."""

import asyncio
import contextlib
import socket
import time

import pytest

from airfare.radio.linux.link_counts import LinkCounts
from tests.radio.linux.traffic import Download

pytestmark = pytest.mark.realtime


def test_both_ends_count_the_same_bytes_of_a_download(roofs):
    ends = {"a": (roofs.namespace(), 1), "b": (roofs.namespace(), 2)}
    (a, _), (b, _) = ends.values()
    a.join("air", b, "air")
    taps = {}
    for name, (namespace, number) in ends.items():
        namespace.run(f"ip address add 10.9.0.{number}/24 dev air", f"ip address add fe80::{number}/64 dev air nodad")
        with namespace.entered():
            taps[name] = roofs.stack.enter_context(contextlib.closing(LinkCounts("air")))
    at_a, at_b = (socket.inet_pton(socket.AF_INET6, f"fe80::{number}") for number in (1, 2))
    assert taps["a"].read(at_b) is None

    with a.entered(), socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as out:
        out.bind(("fe80::1", 0, 0, socket.if_nametoindex("air")))
        out.sendto(bytes(100), ("fe80::2", 9, 0, socket.if_nametoindex("air")))
    with contextlib.closing(Download(a, b, "10.9.0.2", 443)) as download:
        asyncio.run(download.kbps(0.3))
    time.sleep(1)
    sent, arrived = taps["a"].read(at_b).sent, taps["b"].read(at_a).received
    assert sent > 100_000 and arrived == pytest.approx(sent, rel=0.001)
