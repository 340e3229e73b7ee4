"""Gates before version 4 started streams, which an upgraded relay may still have."""

from urllib.parse import quote

import pytest

from airfare.model.gate import LOWEST_PRIORITY
from tests.daemon.rooftops import chain, wait_for

pytestmark = pytest.mark.realtime


def test_a_relay_stops_the_streams_of_an_older_gate_and_leaves_an_apps_alone_whatever_its_name(tmp_path):
    gates = {"priority": LOWEST_PRIORITY, "match": {"destination": "10.64.1.0/24", "borrows": "first"}}
    apps = {"gate camera": gates, "gate 10.64.2.0/24 abcdef": {}}
    with chain(tmp_path) as (home, *_):
        for name, terms in (apps | {"gate 10.64.1.0/24 abcdef": gates}).items():
            assert home.start_stream(quote(name, safe=""), **terms)[0] == 200
        wait_for(lambda: home.live_streams().keys() == apps.keys())
