import json

import pytest

from airfare.errors import UserError
from airfare.model.summary import Location
from airfare_map.cli import relay_url
from airfare_map.positions import Positions

HERE = {"latitude": 54.5, "longitude": -3.1}
NODES = {
    "NetJSON": {"id": "10.0.0.2", "label": "Mill", "properties": {"location": {"lat": "54.5", "lng": "-3.1"}}},
    "netjsongraph.js": {
        "id": "1",
        "name": "mill",
        "local_addresses": ["10.0.0.2"],
        "location": {"lat": 54.5, "lng": -3.1},
    },
    "meshviewer.json": {"node_id": "c04a", "hostname": "mill", "addresses": ["10.0.0.2"], "location": HERE},
}
WITHOUT_A_PLACE = [
    {"id": "ford", "location": each} for each in (None, {}, [1], {"lat": 0, "lng": 0}, {"lat": 99, "lng": 0})
]


@pytest.mark.parametrize("node", NODES.values(), ids=NODES)
def test_a_relay_is_found_by_its_name_or_its_address(tmp_path, node):
    (tmp_path / "map.json").write_text(json.dumps({"nodes": [node, *WITHOUT_A_PLACE], "links": []}))
    positions = Positions(tmp_path / "map.json")
    assert positions.find(["mill"]) == positions.find(["r7", "10.0.0.2"]) == Location(**HERE)
    assert positions.find(["ford"]) is None


def test_a_bad_file_is_refused_at_the_start_and_passed_over_later(tmp_path):
    (tmp_path / "map.json").write_text(json.dumps({"nodes": [NODES["NetJSON"]]}))
    positions = Positions(tmp_path / "map.json")
    (tmp_path / "map.json").write_text("<html>")
    positions.reload()
    assert positions.find(["mill"])
    with pytest.raises(UserError, match="is not a NetJSON"):
        Positions(tmp_path / "map.json")


def test_an_address_needs_no_scheme_or_port():
    given = "10.0.0.1", "mill:7500", "fd00::1", "[fd00::1]:7500", "https://mill/"
    urls = "http://10.0.0.1:7400", "http://mill:7500", "http://[fd00::1]:7400", "http://[fd00::1]:7500", "https://mill"
    assert tuple(map(relay_url, given)) == urls


def test_a_byte_order_mark_is_skipped_and_another_encoding_is_named(tmp_path):
    (path := tmp_path / "map.json").write_text(text := json.dumps({"nodes": [NODES["NetJSON"]]}), "utf-8-sig")
    assert Positions(path).find(["mill"]) == Location(**HERE)
    path.write_text(text, "utf-16")
    with pytest.raises(UserError, match="UTF-8"):
        Positions(path)
