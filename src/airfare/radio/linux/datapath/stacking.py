"""Finds the devices that an interface is built on, such as a bridge's ports and a VLAN's parent. See rtnetlink(7)."""

import struct
from collections import defaultdict
from collections.abc import Collection

from airfare.radio.linux.netlink import Netlink, attributes, number

_GET_LINK = 18
_LINK = struct.Struct("=4xi8x")  # its index
_NAME, _PARENT, _MASTER, _INFO, _PARENTS_NAMESPACE = 3, 5, 10, 18, 37
_KIND = 1


def stacked_on(devices: Collection[str], netlink: Netlink) -> set[str]:
    """Returns those devices, and every interface that has one of them somewhere beneath it."""
    names, above = {}, defaultdict[int, list[int]](list)
    for reply in netlink.dump(_GET_LINK, _LINK.pack(0)):
        [index], found = _LINK.unpack_from(reply), attributes(reply[_LINK.size :])
        names[index] = found[_NAME].rstrip(b"\0").decode(errors="replace")
        if _MASTER in found:
            above[index].append(number(found, _MASTER))
        is_peer = attributes(found.get(_INFO, b"")).get(_KIND) == b"veth\0" or _PARENTS_NAMESPACE in found
        if _PARENT in found and not is_peer:
            above[number(found, _PARENT)].append(index)
    reached, unvisited = set(), [index for index, name in names.items() if name in devices]
    while unvisited:
        if (index := unvisited.pop()) not in reached:
            reached.add(index)
            unvisited += above[index]
    return {*devices, *(names[index] for index in reached if index in names)}
