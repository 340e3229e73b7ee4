import json

import pytest

from airfare_lab.files import BadFile
from airfare_lab.generate import generate, read_map

MESHVIEWER = {
    "timestamp": "2026-01-01T00:00:00+0000",
    "nodes": [
        {"node_id": "a", "is_online": True, "is_gateway": True, "location": {}},
        {"node_id": "b", "is_online": True, "clients": 4, "location": {"latitude": 51.0, "longitude": 12.0}},
        {"node_id": "c", "is_online": True, "location": {"latitude": 51.004, "longitude": 12.0}},
        {"node_id": "d", "is_online": True},
        {"node_id": "off", "is_online": False},
    ],
    "links": [
        {"type": "vpn", "source": "a", "target": "b", "source_tq": 1, "target_tq": 1},
        {"type": "wifi", "source": "b", "target": "c", "source_tq": 0.2, "target_tq": 0.9},
        {"type": "wifi", "source": "c", "target": "b", "source_tq": 0.8, "target_tq": 0},
        {"type": "wifi", "source": "c", "target": "d", "source_tq": 1, "target_tq": 1},
        {"type": "wifi", "source": "c", "target": "off", "source_tq": 1, "target_tq": 1},
    ],
}
NETJSON = {
    "type": "NetworkGraph",
    "protocol": "OLSR",
    "version": "0.6.6",
    "metric": "ETX",
    "nodes": [{"id": "10.0.0.1"}, {"id": "10.0.0.2"}, {"id": "10.0.0.3"}, {"id": "10.0.0.4"}],
    "links": [
        {"source": "10.0.0.1", "target": "10.0.0.2", "cost": 1.0},
        {"source": "10.0.0.2", "target": "10.0.0.3", "cost": 2.0},
        {"source": "10.0.0.3", "target": "10.0.0.4", "cost": 1.5, "properties": {"mbps": 7.5, "channel": 11}},
    ],
}


@pytest.fixture
def imported(tmp_path):
    def scenario_of(content):
        (tmp_path / "map.json").write_text(json.dumps(content))
        return generate("calm", mesh=read_map(tmp_path / "map.json"))

    return scenario_of


def test_meshviewer_keeps_online_relays_and_the_best_link_of_each_pair(imported):
    scenario = imported(MESHVIEWER)
    sites = {site.id: site for site in scenario.relays}
    assert sorted(sites) == ["a", "b", "c", "d"]
    assert sites["c"].y_m - sites["b"].y_m == pytest.approx(445, abs=2)
    assert {link.a + link.b for link in scenario.links} == {"ab", "cb", "cd"}
    assert scenario.events


def test_netjson_keeps_its_costs_and_stated_capacities(imported):
    links = {link.cost: link for link in imported(NETJSON).links}
    assert links[2].mbps[0][1] == pytest.approx(links[1].mbps[0][1] / 2, abs=0.1)
    assert (links[1.5].mbps, links[1.5].channel) == (((0, 7.5),), 11)


@pytest.mark.parametrize(
    ("content", "named"),
    [(NETJSON | {"nodes": [{"id": 3}]}, r"nodes\[0\].id"), (MESHVIEWER | {"links": []}, "links"), ([], "meshviewer")],
)
def test_a_bad_map_names_the_field(imported, content, named):
    with pytest.raises(BadFile, match=named):
        imported(content)
