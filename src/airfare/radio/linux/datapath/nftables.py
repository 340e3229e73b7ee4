"""The netlink requests about one nftables table. See linux/netfilter/nf_tables.h. Each may raise OSError."""

import contextlib
import socket
import struct
from collections.abc import Iterator, Mapping, Sequence

from airfare.radio.linux import bpf
from airfare.radio.linux.datapath.elements import Element, parse_element
from airfare.radio.linux.netlink import CREATE, NETFILTER, Netlink, Request, attributes, listed, nested, text

_SUBSYSTEM = 10
_BEGIN, _END = 16, 17
_GET_TABLE, _DELETE_TABLE, _GET_CHAIN, _GET_RULE, _ADD_ELEMENTS, _GET_ELEMENTS, _DELETE_ELEMENTS = (
    _SUBSYSTEM << 8 | each for each in (1, 2, 4, 7, 12, 13, 14)
)
_NEW_GENERATION, _GET_FLOWTABLE = _SUBSYSTEM << 8 | 15, _SUBSYSTEM << 8 | 23
_NEWS_GROUP = 7  # NFNLGRP_NFTABLES
_KIND_AT = 4  # in a message's header
_FAMILY = struct.Struct(">BxH")  # the table's family, and the subsystem of a transaction
_FAMILIES = {"inet": 1, "netdev": 5}
_TABLE, _SET, _RULES_CHAIN, _ELEMENTS, _CHAINS_NAME, _CHAINS_HOOK = 1, 2, 2, 3, 3, 4
_HOOKS_DEVICE, _HOOKS_DEVICES = 3, 4
_FLOWTABLES_HOOK, _FLOWTABLES_DEVICES = 3, 3
_ELEMENTS_AT_ONCE = 256  # An attribute holds 64 kB.


class TableRequests:
    def __init__(self, table: str) -> None:
        """Takes its family and its name, such as "inet airfare"."""
        family, name = table.split()
        self._table = _FAMILY.pack(_FAMILIES[family], 0) + text(_TABLE, name)

    def add(self, set_name: str, elements: Sequence[bytes]) -> Iterator[Request]:
        return (Request(_ADD_ELEMENTS, CREATE, body) for body in self._lists(set_name, elements))

    def delete(self, set_name: str, elements: Sequence[bytes]) -> Iterator[Request]:
        return (Request(_DELETE_ELEMENTS, 0, body) for body in self._lists(set_name, elements))

    def flush(self, set_name: str) -> Request:
        return Request(_DELETE_ELEMENTS, 0, self._table + text(_SET, set_name))

    def delete_table(self) -> Request:
        return Request(_DELETE_TABLE, 0, self._table)

    def count_rules(self, netlink: Netlink, chain: str = "") -> int:
        """Of one chain, or else of all. A table that does not exist has none."""
        return len(netlink.dump(_GET_RULE, self._table + text(_RULES_CHAIN, chain) if chain else self._table))

    def fingerprint(self, netlink: Netlink) -> int | None:
        """It changes with any rule, and when the table is loaded anew, as from a saved file. None if there is none."""
        try:
            replies = netlink.get(_GET_TABLE, self._table), *netlink.dump(_GET_RULE, self._table)
        except FileNotFoundError:
            return None
        return hash(tuple(reply[_FAMILY.size :] for reply in replies))

    def hooked_devices(self, netlink: Netlink, chain: str) -> set[str]:
        found = attributes(netlink.get(_GET_CHAIN, self._table + text(_CHAINS_NAME, chain))[_FAMILY.size :])
        hook = attributes(found.get(_CHAINS_HOOK, b""))
        return _texts([hook.get(_HOOKS_DEVICE, b""), *listed(hook.get(_HOOKS_DEVICES, b""))])

    def read_elements(self, netlink: Netlink, set_name: str) -> list[Element]:
        replies = netlink.dump(_GET_ELEMENTS, self._table + text(_SET, set_name))
        lists = (attributes(reply[_FAMILY.size :]).get(_ELEMENTS, b"") for reply in replies)
        return [parse_element(element) for each in lists for element in listed(each)]

    def lacks(self, elements: Mapping[str, Sequence[bytes]], netlink: Netlink) -> bool:
        """Whether any of these elements, which are given by set, is missing."""
        bodies = (body for name, some in elements.items() for each in some for body in self._lists(name, [each]))
        answers = netlink.each([Request(_GET_ELEMENTS, 0, body) for body in bodies])
        return any(isinstance(answer, FileNotFoundError) for answer in answers)

    def _lists(self, set_name: str, elements: Sequence[bytes]) -> Iterator[bytes]:
        for at in range(0, len(elements), _ELEMENTS_AT_ONCE):
            some = b"".join(elements[at : at + _ELEMENTS_AT_ONCE])
            yield self._table + text(_SET, set_name) + nested(_ELEMENTS, some)


def offloaded_devices(netlink: Netlink) -> set[str]:
    """Those of every table's flowtables, whose connections skip all chains after their first packets."""
    flowtables = (attributes(reply[_FAMILY.size :]) for reply in netlink.dump(_GET_FLOWTABLE, _FAMILY.pack(0, 0)))
    hooks = (attributes(each.get(_FLOWTABLES_HOOK, b"")) for each in flowtables)
    return _texts([name for hook in hooks for name in listed(hook.get(_FLOWTABLES_DEVICES, b""))])


def _texts(names: Sequence[bytes]) -> set[str]:
    return {name.rstrip(b"\0").decode(errors="replace") for name in names if name}


def news_of_rules() -> socket.socket:
    """A socket that becomes readable when any program changes a table, a chain or a rule, but not an element."""
    news = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW | socket.SOCK_NONBLOCK, NETFILTER)
    program = [(bpf.LOAD_HALF, 0, 0, _KIND_AT)]
    for kind in _ADD_ELEMENTS, _DELETE_ELEMENTS, _NEW_GENERATION:
        program += [(bpf.IF_EQUAL, 0, 1, socket.htons(kind)), bpf.DROP]
    bpf.attach(news, [*program, bpf.KEEP])
    with contextlib.suppress(PermissionError):  # Such a relay cannot load rules either, and says so.
        news.bind((0, 1 << _NEWS_GROUP - 1))
    return news


def commit(netlink: Netlink, requests: Sequence[Request]) -> None:
    """One transaction: packets see all of it or none."""
    edge = _FAMILY.pack(0, _SUBSYSTEM)
    for answer in netlink.together([Request(_BEGIN, 0, edge), *requests, Request(_END, 0, edge)]):
        if isinstance(answer, OSError):
            raise answer
