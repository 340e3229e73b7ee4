"""LibreQoS's files, as billing systems write them."""

import json
from ipaddress import ip_address

import pytest

from airfare.daemon.config import ConfigError, parse_config
from airfare.daemon.settings import Settings, read_listing
from airfare.model.text import tidy
from airfare.radio.linux.shaping.pace import PACE_HEADERS
from tests.gate.test_listing import LIBREQOS

RELAY = 'name = "{}"\nkey_file = "key"\ndata_dir = "data"\n[households]\nfile = "{}"\n[radio]\nkind = "linux"\n'
INTERFACE = '[[radio.interfaces]]\nname = "eth0"\n'


def site(mbps, **more):
    return {"downloadBandwidthMbps": mbps, "uploadBandwidthMbps": mbps / 2, **more}


def row(circuit, address, node="North", mbps=25):
    return f"{circuit},House {circuit},{address},radio,{node},,{address},,2,1,{mbps},5,\n"


NETWORK = {
    "Hill": site(
        200,
        children={"North": site(80, id="n"), "Town": site(1, virtual=True, children={"Mühle": site(40)})},
    )
}


@pytest.fixture
def config(tmp_path):
    def written(*rows, network=NETWORK, head=LIBREQOS, settings="", name="gateway"):
        file = "ShapedDevices.csv" if rows else "libreqos_network.json"
        (tmp_path / "key").write_text("ab" * 32)
        (tmp_path / "ShapedDevices.csv").write_text(head + "".join(rows))
        (tmp_path / ("network.json" if rows else file)).write_text(json.dumps(network))
        return parse_config(RELAY.format(name, file) + INTERFACE + settings, tmp_path)

    return written


def way(listing, address):
    return [each.name for each in listing.households.way_to(ip_address(address))]


def test_circuits_go_under_their_nodes_and_virtual_sites_limit_nothing(config):
    nodes = "North", "Mu\u0308hle", "Town", "Gone", ""
    listing = read_listing(config(*(row(n, f"10.64.0.{n}", node) for n, node in enumerate(nodes))))
    ways = [["Hill", "North"], ["Hill", "Mühle"], ["Hill"], [], []]
    assert [way(listing, f"10.64.0.{n}") for n in range(5)] == ways
    north, first = listing.households.tree.links["North"], listing.households.listed[0]
    assert (north.mbps * PACE_HEADERS, north.upload_mbps * PACE_HEADERS) == pytest.approx((80, 40))
    assert (first.minimum_kbps, first.upload_minimum_kbps, first.upload_ceiling_kbps) == (2000, 1000, 5000)
    assert [note.rpartition(": ")[2] for note in listing.notes] == ["1 (Town).", "1 (Gone)."]


def test_a_nodes_id_counts_before_its_name(config):
    head = LIBREQOS.replace("Parent Node,", "Parent Node,Parent Node ID,Anchor Node ID,")
    rows = row(1, "10.64.0.1", "Hill,n,"), row(2, "10.64.0.2", "Hill,,n"), row(3, "10.64.0.3", "Hill,old,")
    assert [each.link for each in read_listing(config(*rows, head=head)).households.listed] == ["North"] * 2 + ["Hill"]


def test_rows_that_libreqos_puts_up_with_are_read_as_it_reads_them(config):
    rows = (
        *(row(1, "10.64.1.0/24"), row(1, "10.64.1.130", mbps=30), row(1, "10.64.1.9")),
        *(row(2, "10.64.1.128/25", mbps=40_000), row(3, "10.64.2.1", mbps="2.5E+01"), row(4, "10.64.2.1")),
    )
    listing = read_listing(config(*rows))
    found = [listing.households.at(ip_address(f"10.64.{each}")) for each in ("1.9", "1.130", "1.131", "2.1")]
    assert [(each.name[-1], each.ceiling_kbps) for each in found] == [
        ("1", 25e3),
        ("1", 25e3),
        ("2", None),
        ("3", 25e3),
    ]
    assert len(listing.notes) == 4


def version_3(**changes):
    rate = {"commit_down_mbps": 0, "commit_up_mbps": 0, "ceil_down_mbps": 80.0, "ceil_up_mbps": 0}
    nodes = [{"id": "n", "parent": "t", "name": "Hill", "rate": rate}, {"id": "t", "name": "Hill"}]
    plan = {"commit_down_mbps": 3, "commit_up_mbps": 1, "ceil_down_mbps": 25, "ceil_up_mbps": 5}
    circuit = {"id": "c", "parent": "n", "display_name": "Barn", "plan": plan, "match": {"prefixes": ["10.64.0.1/32"]}}
    return {"schema_version": 2, "topology": nodes, "circuits": [circuit]} | changes


def test_version_3s_file_gives_the_tree_and_the_circuits(config):
    listing = read_listing(config(network=version_3()))
    (barn,), sector = listing.households.listed, listing.households.tree.links["Hill (n)"]
    assert (barn.name, barn.minimum_kbps, barn.ceiling_kbps, sector.upload_mbps) == ("Barn", 3000, 25_000, None)
    assert way(listing, "10.64.0.1") == ["Hill (t)", "Hill (n)"]


def test_a_circuit_of_version_3_has_its_devices_addresses_and_not_those_of_an_old_match(config):
    network = version_3()
    network["circuits"][0]["match"]["prefixes"].append("10.64.0.7/32")
    network["circuits"][0]["devices"] = [{"id": "d", "ipv4": ["10.64.0.1", "10.64.0.9"], "ipv6": ["fd00:1::/56"]}]
    (barn,) = read_listing(config(network=network)).households.listed
    assert barn.prefixes == ("10.64.0.1/32", "10.64.0.9/32", "fd00:1::/56")


@pytest.mark.parametrize(
    ("network", "cause"),
    [
        (version_3(schema_version=1), "only schema_version 2"),
        (version_3(match={"mode": "vlan"}), "matched by 'vlan'"),
        (version_3(topology=[{"id": "n", "parent": "n", "name": "Hill"}]), "its own ancestor"),
        (version_3(topology=[{"id": "n", "parent": "x", "name": "Hill"}]), "'x' of the node 'n' is no node"),
        (NETWORK, "name the ShapedDevices.csv beside it"),
    ],
)
def test_a_json_file_that_cannot_be_used_is_refused_with_the_cause(config, network, cause):
    with pytest.raises(ConfigError, match=cause):
        read_listing(config(network=network))


def test_the_operators_own_links_amend_the_imported_ones_and_add_to_them(config):
    settings = (
        '[[radio.plain_links]]\nname = "North"\nhalf_duplex = true\n'
        '[[radio.plain_links]]\nname = "Barn"\nparent = "North"\nstation = true\nmbps = 9\nprefixes = ["10.64.0.1"]\n'
        '[[radio.plain_links]]\nname = "all"\nprefixes = ["10.64.0.0/16"]\n'
    )
    listing = read_listing(config(row(1, "10.64.0.1"), row(2, "10.64.0.2"), settings=settings))
    ways = [["Hill", "North", "Barn"], ["Hill", "North"], ["all"]]
    assert [way(listing, f"10.64.0.{n}") for n in (1, 2, 3)] == ways
    assert (north := listing.households.tree.links["North"]).half_duplex and north.mbps


def test_a_relay_at_a_tower_has_only_the_links_beyond_it(config):
    assert way(read_listing(config(row(1, "10.64.0.1"), name="Hill")), "10.64.0.1") == ["North"]


def test_a_relay_that_restarts_beside_a_broken_network_file_has_the_last_good_tree(config, tmp_path):
    Settings(good := config(row(1, "10.64.0.1")))
    (tmp_path / "network.json").write_text('{"Hill": ')
    settings = Settings(good)
    assert way(settings.listing, "10.64.0.1") == ["Hill", "North"]
    assert "the network.json beside it" in settings.status.refused[0]


@pytest.mark.parametrize("name", ["Hill  north", "Hill\u00a0north", " Hill north ", "Mu\u0308hle", "Hill\u2003north"])
@pytest.mark.parametrize("is_copied", [True, False], ids=["copied", "typed"])
def test_a_link_of_the_settings_amends_a_site_however_their_name_is_spelled(config, name, is_copied):
    own = name if is_copied else tidy(name)
    settings = (
        f'[[radio.plain_links]]\nname = "{own}"\nmbps = 10\n[[radio.plain_links]]\nname = "Barn"\nparent = "{own}"\n'
    )
    listing = read_listing(config(row(1, "10.64.0.1", name), network={name: site(80)}, settings=settings))
    assert [each.mbps for each in listing.households.way_to(ip_address("10.64.0.1"))] == [10]
    assert len(listing.households.tree.links) == 2 and not listing.notes


@pytest.mark.parametrize("other", ["Hill  north", "Hill\u00a0north", "Hill north\x01", "Hill north" + "h" * 300])
def test_any_name_that_libreqos_takes_is_read_and_names_that_it_tells_apart_stay_apart(config, other):
    rows = row(1, "10.64.0.1", "Hill north"), row("\u2019".encode().decode("latin-1"), "10.64.0.2", other)
    households = read_listing(config(*rows, network={other: site(40), "Hill north": site(80)})).households
    rates = [households.way_to(ip_address(f"10.64.0.{n}"))[0].mbps * PACE_HEADERS for n in (1, 2)]
    assert rates == pytest.approx([80, 40]) and all(each.name.isprintable() for each in households.listed)


def test_a_rate_that_is_missing_is_noted(config):
    network = {"North": {"downloadBandwidthMBps": 80, "uploadBandwidthMbps": 20}}
    notes = read_listing(config(row(1, "10.64.0.1", mbps=0), network=network)).notes
    assert [note.rpartition(": ")[2] for note in notes] == ["1 (North).", "1 (House 1)."]
