"""What netlink writes is what `tc` and `nft` would have written, as they list it."""

import asyncio
import contextlib
import re
import socket
from ipaddress import ip_address
from itertools import groupby, pairwise
from random import Random

import pytest

from airfare.radio.linux import bpf
from airfare.radio.linux.datapath.channel import Channel
from airfare.radio.linux.datapath.htb import TOP, ByteFifo, Fifo, HtbClass
from airfare.radio.linux.datapath.queue import Landmarks, Queue
from airfare.radio.linux.datapath.ruleset import ELEMENTS_PER_TRANSACTION, Chain, NamedSet, Ruleset
from airfare.radio.linux.datapath.table import Table
from airfare.radio.linux.datapath.tracked import Tracked
from airfare.radio.linux.netlink import NETFILTER, ROUTE, messages
from tests.radio.linux.roofs import udp_socket

pytestmark = pytest.mark.realtime

ELEMENTS = {
    "type ipv4_addr . inet_proto . inet_service : verdict;": {
        "10.0.0.1 . udp . 80": "jump c",
        "1.1.1.1 . tcp . 1": "drop",
    },
    "type ipv6_addr . ipv6_addr : classid;": {f"fd00::{each:x} . fd01::": "af:1000" for each in range(5000)},
    "type ifname . ether_addr;": {'"wlan0" . 02:00:00:00:00:01': ""},
    "type mark : mark;": {"0x10": "7"},
    "type ipv4_addr; flags interval;": {"10.0.1.0/24": "", "10.0.2.0/24": "", "10.9.9.9/32": "", "255.0.0.0/8": ""},
    "type ipv6_addr; flags interval;": {"::/0": ""},
}


def settled_listing(host):
    """The kernel resizes a set's hash table just after a change. A listing then repeats elements, and skips others."""
    listings = (host.run("nft list ruleset") for _ in range(20))
    for earlier, later in pairwise(listings):
        if earlier == later:
            return later
    raise AssertionError("no two listings in a row were the same")


@pytest.mark.parametrize("declaration", ELEMENTS)
def test_elements_that_are_added_and_deleted_by_netlink_are_listed_as_those_of_nft(namespace, caplog, declaration):
    async def listed(table, elements):
        await table.apply(Ruleset({"c": Chain(["accept"])}, {"s": NamedSet(declaration, elements)}))
        return sorted(re.split(r"\s*[,{}\n]\s*", settled_listing(here)))

    async def story():
        empty = await listed(Table("inet t"), {})
        full = await listed(table := Table("inet t"), ELEMENTS[declaration])
        assert [await listed(table, each) for each in ({}, ELEMENTS[declaration], {})] == [empty, full, empty]
        assert full != empty and not caplog.text

    with (here := namespace()).entered():
        asyncio.run(story())


def test_a_large_change_is_made_in_small_transactions_and_no_key_is_ever_without_a_value(namespace, caplog):
    """The kernel announces each element of a transaction, and then its end."""
    new_element, deleted_element, end = (10 << 8 | each for each in (12, 14, 15))

    def transactions():
        kinds = []
        with contextlib.suppress(BlockingIOError):
            while True:
                kinds += [kind for kind, *_ in messages(news.recv(65536))]
        found = (list(each) for is_end, each in groupby(kinds, lambda kind: kind == end) if not is_end)
        return [(each.count(deleted_element), each.count(new_element)) for each in found]

    async def apply(table, chain):
        elements = {str(ip_address("10.0.0.0") + each): chain for each in range(2000)}
        await table.apply(Ruleset({"c": Chain(["accept"])}, {"s": NamedSet("type ipv4_addr : verdict;", elements)}))
        return transactions()

    async def story():
        loading, changing = await apply(table := Table("inet t"), "jump c"), await apply(table, "drop")
        assert max(map(sum, loading + changing)) == ELEMENTS_PER_TRANSACTION
        assert sum(added for _, added in loading) == sum(added for _, added in changing) == 2000
        assert all(deleted == added for deleted, added in changing) and not caplog.text

    with (
        namespace().entered(),
        socket.socket(socket.AF_NETLINK, socket.SOCK_RAW | socket.SOCK_NONBLOCK, NETFILTER) as news,
    ):
        news.setsockopt(socket.SOL_SOCKET, 33, 2**24)  # SO_RCVBUFFORCE
        news.bind((0, 1 << 6))
        asyncio.run(story())


def test_a_sets_counters_are_read_by_netlink(namespace):
    async def story():
        counting = Chain(["udp dport 9 update @drawn { ip daddr counter }"], "output priority 0")
        table = Table("inet t")
        await table.apply(Ruleset({"c": counting}, {"drawn": NamedSet("type ipv4_addr; flags dynamic; timeout 9s;")}))
        with udp_socket(here, "127.0.0.1") as source:
            source.sendto(bytes(100), ("127.0.0.7", 9))
        return [(str(ip_address(each.key)), each.packets, each.bytes) for each in await table.read("drawn")]

    with (here := namespace()).entered():
        assert asyncio.run(story()) == [("127.0.0.7", 1, 128)]


def queue_on_loopback():
    tree = Tracked()
    tree.update({1: HtbClass(TOP, 8000, 8000, 3000, 3000, 0, 1514), 2: HtbClass(1, 8, 80, 2000, 4000, 3, 99, Fifo(7))})
    landmarks = Landmarks(root=1, control=2, default=2, arp=2, open=2, sorting=(bpf.DROP,))
    return tree, Queue("lo", tree, landmarks, Channel(ROUTE))


def test_classes_that_are_made_by_netlink_are_listed_as_those_of_tc(namespace):
    def listing(host):
        shown = host.run(*(f"tc -details {kind} show dev lo" for kind in ("class", "filter")), "tc -raw qdisc")
        return sorted(re.sub(r"(pfifo|leaf) \S+|direct_packets_stat \d+", "", shown).splitlines())

    ours, theirs, (tree, queue) = namespace(), namespace(), queue_on_loopback()
    tree[3] = HtbClass(1, 800, 1600, 2000, 5000, 1, 1514, ByteFifo(30_000))
    with ours.entered():
        asyncio.run(queue.apply())
    theirs.run(
        "tc qdisc add dev lo root handle af: htb default 2",
        "tc class add dev lo parent af: classid af:1 htb rate 8000kbit burst 3000 cburst 3000 quantum 1514",
        "tc class add dev lo parent af:1 classid af:2 htb rate 8kbit ceil 80kbit burst 2000 cburst 4000 prio 3"
        " quantum 99",
        "tc qdisc add dev lo parent af:2 pfifo limit 7",
        "tc class add dev lo parent af:1 classid af:3 htb rate 800kbit ceil 1600kbit burst 2000 cburst 5000 prio 1"
        " quantum 1514",
        f"tc qdisc add dev lo parent af:3 handle 3: tbf rate {2**32 - 1}bps burst 10000 limit 30000",
        "tc filter add dev lo parent af: protocol arp prio 1 handle 800::1 u32 match u32 0 0 classid af:2",
    )
    theirs.feed("tc -batch -", ['filter add dev lo parent af: protocol all prio 2 handle 1 bpf bytecode "1,6 0 0 0"'])
    assert listing(ours) == listing(theirs)


def test_the_kernel_follows_a_tree_whose_branches_come_go_and_move(namespace, caplog):
    async def story():
        (tree, queue), random = queue_on_loopback(), Random(1)
        for _ in range(30):
            for number in range(10, 30):
                tree.pop(number, None)
            branches = [1]
            for number in random.sample(range(10, 15), 3):
                tree[number] = HtbClass(random.choice(branches), 8, 800, 2000, 2000, 0, 1514)
                branches.append(number)
            for number in random.sample(range(20, 30), 6):
                tree[number] = HtbClass(random.choice(branches), 8, 80, 2000, 2000, 0, 1514, ByteFifo(9000))
            await queue.apply()
            shown = re.findall(r"class htb af:(\w+) parent af:(\w+)", here.run("tc class show dev lo"))
            assert dict(shown) == {f"{number:x}": f"{each.parent:x}" for number, each in tree.items() if number != 1}
            assert here.run("tc qdisc show dev lo").count("tbf") == 6
        assert queue.working and "disturbed" not in caplog.text

    with (here := namespace()).entered():
        asyncio.run(story())
