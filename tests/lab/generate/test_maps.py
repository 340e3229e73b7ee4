import json

import pytest
from typer.testing import CliRunner

from airfare_lab.cli.scenarios import app
from airfare_lab.files import BadFile
from airfare_lab.generate import generate, read_map
from airfare_lab.scenario import Start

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


def test_the_roofs_behind_an_offline_node_are_cut_off_and_gain_no_gateway(tmp_path):
    nodes = [node | {"is_online": False} if node["node_id"] == "c" else node for node in MESHVIEWER["nodes"]]
    beyond = {"type": "wifi", "source": "d", "target": "e", "source_tq": 1, "target_tq": 1}
    broken = {"nodes": [*nodes, {"node_id": "e", "is_online": True}], "links": [*MESHVIEWER["links"], beyond]}
    (tmp_path / "map.json").write_text(json.dumps(broken))
    mesh = read_map(tmp_path / "map.json")
    assert [(roof.name, roof.gateway) for roof in mesh.roofs.values()] == [("a", True), ("b", False)]
    assert ([roof.name for roof in mesh.cut_off], mesh.connected_share) == (["d", "e"], 5 / 7)


def test_a_dead_link_adds_no_guessed_gateway_and_moves_none(tmp_path):
    def gateways(mbps):
        (tmp_path / "map.csv").write_text(f"from,to,mbps\nhub,a,9\nhub,b,9\nhub,c,{mbps}\nc,d,9\na,e,9")
        return [roof.name for roof in read_map(tmp_path / "map.csv").roofs.values() if roof.gateway]

    assert gateways(9) == gateways(0) == ["hub"]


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
    [
        (NETJSON | {"nodes": [{"id": None}]}, r"nodes\[0\].id"),
        (MESHVIEWER | {"links": []}, "links"),
        ([], "meshviewer"),
    ],
)
def test_a_bad_map_names_the_field(imported, content, named):
    with pytest.raises(BadFile, match=named):
        imported(content)


def graph(costs, protocol="static", metric=None):
    """A chain from the gateway n0, with a link for each cost."""
    nodes = [{"id": f"n{n}", "properties": {"gateway": n == 0}} for n in range(len(costs) + 1)]
    links = [{"source": f"n{n}", "target": f"n{n + 1}", "cost": cost} for n, cost in enumerate(costs)]
    return {"type": "NetworkGraph", "protocol": protocol, "metric": metric, "nodes": nodes, "links": links}


@pytest.fixture
def read(tmp_path):
    def mesh_of(content, encoding="utf-8"):
        (tmp_path / "map.json").write_text(json.dumps(content, ensure_ascii=False), encoding)
        return read_map(tmp_path / "map.json")

    return mesh_of


def speeds(mesh):
    return {hop.b: round(hop.mbps) for hop in mesh.hops}


def noted(mesh, *words):
    return any(all(each in note for each in words) for note in mesh.notes)


@pytest.mark.parametrize(
    ("protocol", "metric", "costs", "mbps"),
    [
        ("olsrv1", "etx_ff", [1, 8, 4096], [55, 7]),
        ("olsrv1", "etx_ffeth", [0.1, 1, 2], [100, 55, 27]),
        ("OLSR", "ETX", [1024, 2048, 4194304], [55, 27]),
        ("OLSR", "ETX", [1, 2, float("inf")], [55, 27]),
        ("babel", "etx", [96, 256, 512, 65535], [100, 55, 27]),
        ("babel", "etx", [1, 2], [55, 27]),
        ("batman-adv", "TQ", [1.0, 2.0], [55, 27]),
        ("batman-adv", "TQ", [255, 128, 0], [55, 28]),
        ("batman-adv", "TQ", [1, 0.5], [55, 27]),
        ("batman-adv", None, [0, 0.5, 1], [55, 27]),
        ("OSPF", "cost", [10, 100], [55, 55]),
    ],
)
def test_each_protocols_costs_give_the_links_their_losses_and_a_dead_link_is_left_out(
    read, protocol, metric, costs, mbps
):
    mesh = read(graph(costs, protocol, metric))
    assert speeds(mesh) == {f"n{n}": each for n, each in enumerate(mbps, 1)}
    assert noted(mesh, "Read the links' costs as") and noted(mesh, "are down") == (len(mbps) < len(costs))


def test_a_quality_is_not_taken_for_a_cost(read):
    costs = {hop.b: hop.cost for hop in read(graph([255, 128], "batman-adv", "TQ")).hops}
    assert costs["n1"] < costs["n2"]


def test_olsrv2_gives_measured_speeds_and_gateways_and_its_networks_are_no_roofs(read):
    content = graph([80, 2105088, 1], "olsrv2", "ff_dat_metric")
    content["links"][0]["cost_text"], content["links"][1]["cost_text"] = "26.0Mbit/s", "1.02Mbit/s"
    content["nodes"][3] |= {"label": "10.0.0.3 - 0.0.0.0/0", "properties": {"type": "attached"}}
    mesh = read(content)
    assert speeds(mesh) == {"n1": 26, "n2": 55} and mesh.roofs["n2"].gateway


@pytest.mark.parametrize("perfect", [1, 1024])
def test_olsrds_own_json_gives_losses_gateways_and_second_addresses(read, perfect):
    ends = ("10.0.0.1", "10.0.0.2", 1), ("10.1.0.2", "10.0.0.3", 2), ("10.0.0.3", "10.0.0.4", 4096)
    topology = [{"lastHopIP": a, "destinationIP": b, "tcEdgeCost": etx * perfect} for a, b, etx in ends]
    main = {"ipAddress": "10.0.0.2"}
    mid = [(main if perfect == 1024 else {"main": main}) | {"aliases": [{"ipAddress": "10.1.0.2"}]}]
    hna = [{"gateway": "10.0.0.1", "genmask": 0}, {"gateway": "10.0.0.3", "genmask": 24}]
    mesh = read({"topology": topology, "mid": mid, "hna": hna})
    assert {name: roof.gateway for name, roof in mesh.roofs.items()} == {
        "10.0.0.1": True,
        "10.0.0.2": False,
        "10.0.0.3": False,
    }
    assert speeds(mesh)["10.0.0.3"] == pytest.approx(speeds(mesh)["10.0.0.2"] / 2, abs=1)
    assert noted(mesh, "down", "10.0.0.4")


def test_a_link_whose_status_is_down_is_left_out_and_named(read):
    content = graph([1, 1])
    content["links"].append({"source": "n0", "target": "n2", "cost": 1, "properties": {"status": "down"}})
    mesh = read(content)
    assert len(mesh.hops) == 2 and noted(mesh, "are down", "n0 - n2")


@pytest.mark.parametrize("also_a_node", [False, True])
def test_a_link_may_name_a_node_by_one_of_its_addresses(read, also_a_node):
    content = graph([1, 1])
    content["nodes"][1]["local_addresses"] = ["10.0.1.4"]
    content["nodes"] += [{"id": "10.0.1.4"}] * also_a_node
    content["links"][1]["source"] = "10.0.1.4"
    content["links"].append({"source": "n2", "target": "10.9.9.9", "cost": 1})
    mesh = read(content)
    assert {(hop.a, hop.b) for hop in mesh.hops} == {("n0", "n1"), ("n1", "n2")}
    assert noted(mesh, "does not list", "10.9.9.9") and not noted(mesh, "10.0.1.4")


def test_the_graphs_of_a_nested_collection_are_joined(read):
    first, second = graph([1, 1], "OLSR", "ETX"), graph([256] * 3, "babel")
    inner = {"type": "NetworkCollection", "collection": [second, {"type": "NetworkRoutes"}]}
    mesh = read({"type": "NetworkCollection", "collection": [first, inner]})
    assert speeds(mesh) == {"n1": 55, "n2": 55, "n3": 55} and len({hop.cost for hop in mesh.hops}) == 1
    assert noted(mesh, "not graphs", "NetworkRoutes")


@pytest.mark.parametrize(("north", "east"), [(51004, 12), (0, 0), (12, 51.004), (51, None), ("51,004", "12")])
def test_a_bad_position_costs_only_itself(read, north, east):
    def with_d_at(location):
        nodes = [node | {"location": location} if node["node_id"] == "d" else node for node in MESHVIEWER["nodes"]]
        return read(MESHVIEWER | {"nodes": nodes})

    mesh = with_d_at({"latitude": north, "longitude": east})
    assert mesh.hops == with_d_at(None).hops and noted(mesh, "Ignored positions", "(d)")


def test_every_roof_gets_streams_from_its_gateway_however_near_or_far(read):
    mesh = read(graph([1] * 20))
    scenario = generate("calm", mesh=mesh, streams=400)
    starts = [event for event in scenario.events if isinstance(event, Start)]
    assert {start.to for start in starts if start.home == "n0"} == {f"n{n}" for n in range(1, 21)}
    assert scenario.max_hops == 16
    assert noted(mesh, "over 16 hops", ": 4 (")


def test_an_island_with_no_gateway_gets_one_and_that_is_said(read):
    content = graph([1] * 5)
    del content["links"][2]
    mesh = read(content)
    assert {roof.name for roof in mesh.roofs.values() if roof.gateway} == {"n0", "n4"}
    assert noted(mesh, "Guessed gateways", "(n4)")


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_ids_that_are_no_relays_names_get_distinct_ones(read, encoding):
    content = json.loads(json.dumps(graph([1] * 3)).replace("n1", "Mühle").replace("n2", "Muhle").replace('"n3"', "7"))
    assert list(read(content, encoding).roofs) == ["n0", "Muhle-2", "Muhle", "7"]


def test_the_command_says_what_it_left_out_and_guessed(tmp_path):
    (tmp_path / "map.json").write_text(json.dumps(MESHVIEWER))
    said = CliRunner().invoke(app, ["import", str(tmp_path / "map.json"), str(tmp_path / "out.json")]).output
    assert "nodes that are offline: 1 (off)" in said and "Guessed the capacities of radio links" in said
