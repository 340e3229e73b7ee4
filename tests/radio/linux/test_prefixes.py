import asyncio
from ipaddress import ip_address, ip_network

from airfare.radio.linux.prefixes import MAX_PREFIXES, MeshPrefixes


def test_prefixes_are_saved_once_the_disk_allows_and_a_damaged_line_costs_only_itself(tmp_path):
    path = tmp_path / "data/prefixes"
    prefixes = MeshPrefixes(path)
    prefixes.learn([ip_network("44.1.7.0/24"), ip_network("2a02:4::/56")])
    asyncio.run(prefixes.save())
    path.parent.mkdir()
    asyncio.run(prefixes.save())
    path.write_bytes(b"\xff\0 junk\n" + path.read_bytes())
    again = MeshPrefixes(path)
    assert [ip_address(each) in again for each in ("44.1.7.2", "2a02:4::2", "44.1.8.2")] == [True, True, False]


def test_the_prefix_that_has_had_no_route_for_longest_is_forgotten_first_and_a_gates_pool_never():
    prefixes = MeshPrefixes(configured=["44.0.0.0/16"])
    routed = [ip_network(f"2a02:4:{number:x}::/48") for number in range(MAX_PREFIXES + 1)]
    prefixes.learn(routed[:-1])
    prefixes.learn([routed[0], routed[-1]])
    assert [each[1] in prefixes for each in routed[:3]] == [True, False, True]
    assert ip_address("44.0.9.9") in prefixes
