"""Relays on Linux's own interfaces tell each other where their APIs are, so the map needs only one address."""

import json
import urllib.request
from contextlib import ExitStack, closing
from itertools import pairwise

import pytest

from airfare_lab.harness.namespace import Namespace
from airfare_lab.packets.rooftop import AIRFARE, Rooftop, write_mesh_key
from tests.daemon.rooftops import wait_for
from tests.radio.linux.namespaces import require

pytestmark = pytest.mark.realtime

HOSTS = {"gate": "0.0.0.0", "mill": "10.99.0.2", "ford": "::", "farm": "127.0.0.1"}


def test_the_map_finds_relays_by_their_beacons_and_other_machines_can_only_read(tmp_path):
    def status(namespace, url, method="GET", headers=None):
        with namespace.entered():
            try:
                with urllib.request.urlopen(urllib.request.Request(url, None, headers or {}, method=method)) as answer:
                    return answer.status
            except urllib.error.HTTPError as error:
                with error:
                    return error.code

    def found():
        with gate.namespace.entered(), urllib.request.urlopen("http://127.0.0.1:7470/api/view") as answer:
            return {relay["id"]: (relay["health"], relay.get("url")) for relay in json.load(answer)["mesh"]["relays"]}

    require("babeld")
    write_mesh_key(tmp_path)
    (tmp_path / "read.token").write_text("a-token-that-only-reads")
    with ExitStack() as stack:
        rooftops = [
            Rooftop(name, number, stack.enter_context(closing(Namespace())), tmp_path / name)
            for number, name in enumerate(HOSTS, 1)
        ]
        for a, b in pairwise(rooftops):
            a.namespace.join(f"to-{b.name}", b.namespace, f"to-{a.name}")
            a.add(f"to-{b.name}", "mbps = 100")
            b.add(f"to-{a.name}", "mbps = 100")
        for rooftop in rooftops:
            rooftop.configure(f'[api]\nhost = "{HOSTS[rooftop.name]}"\nread_token_file = "../read.token"')
            rooftop.start_babeld()
            rooftop.start_relay()
        gate = rooftops[0]
        gate.namespace.spawn([AIRFARE, "map", "--token-file", tmp_path / "read.token"], tmp_path / "map.log")
        expected = {
            "gate": ("up", "http://127.0.0.1:7400"),
            "mill": ("up", "http://10.99.0.2:7400"),
            "ford": ("up", "http://[fd99::3]:7400"),
            "farm": ("unreadable", None),
        }
        wait_for(lambda: found() == expected, 90)
        stream = "http://10.99.0.2:7400/v1/streams/news"
        assert status(gate.namespace, stream, "DELETE", {"Host": "127.0.0.1"}) == 401
        assert status(gate.namespace, stream, "DELETE", {"Authorization": "Bearer a-token-that-only-reads"}) == 403
        assert status(rooftops[1].namespace, stream, "DELETE") == 404
