"""Run as a relay's `sitecustomize`, it makes that relay send its neighbours new entries, on new channels, for ever."""

import itertools
import time

from airfare.protocol.transport.feed import Urgency
from airfare.protocol.transport.message import Topic
from airfare.protocol.transport.peers import Peers
from airfare.protocol.wire import Pulse

numbers, began = itertools.count(1000), time.monotonic()
ENTRIES_A_SECOND = 2000


def flush(peers: Peers, flush=Peers.flush) -> None:
    global began
    owed, began = min(int((time.monotonic() - began) * ENTRIES_A_SECOND), 500), time.monotonic()
    for peer in peers:
        for n in itertools.islice(numbers, owed):
            peer.lane(Topic.FLOWS, 36).feed.put(Pulse(n, 0, 0, 0), Urgency.PROMPT)
            if n % 100 == 0:
                peer.lane(Topic.FLOWS, n // 100).feed.put(Pulse(n, 0, 0, 0), Urgency.PROMPT)
    flush(peers)


Peers.flush = flush
