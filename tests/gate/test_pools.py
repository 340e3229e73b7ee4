"""A pool's households have matching prefixes in both versions of IP."""

from ipaddress import ip_network

import pytest

from airfare.gate.settings import Pool


def test_the_nth_household_of_a_pool_has_the_nth_part_of_its_ipv6_prefix():
    blocks = Pool("10.64.0.0/12", 24, ipv6_prefix="2001:db8:10::/44").dual_stack
    ipv4, ipv6 = ip_network("10.65.7.0/24"), ip_network("2001:db8:11:700::/56")
    assert (blocks.other_prefix(ipv4), blocks.other_prefix(ipv6)) == (ipv6, ipv4)
    assert blocks.other_prefix(ip_network("10.80.0.0/24")) is blocks.other_prefix(ip_network("10.64.0.0/10")) is None


@pytest.mark.parametrize(
    ("prefix", "length", "ipv6_prefix"),
    [
        ("fd00::/40", 48, "fd01::/40"),
        ("10.0.0.0/16", 24, "10.1.0.0/16"),
        ("10.0.0.0/8", 24, "fd00::/40"),
        ("10.0.0.0/16", 24, "fd00::/124"),
    ],
)
def test_an_ipv6_prefix_that_cannot_be_dealt_out_in_step_is_refused(prefix, length, ipv6_prefix):
    with pytest.raises(ValueError, match="ipv6_prefix"):
        Pool(prefix, length, ipv6_prefix=ipv6_prefix)
