"""Makes the kernel seem slow, as it is while another program holds its network lock, or makes it refuse a request."""

import struct

from airfare.radio.linux.datapath.htb import MAJOR
from airfare.radio.linux.netlink import Netlink

NEW_QDISC, DELETE_QDISC, NEW_CLASS, DELETE_CLASS, GET_CLASS = 36, 37, 40, 41, 42
TRAFFIC_CONTROL = range(NEW_QDISC, 47)

_IN_EVERY_RELAY = """
import os, socket, time
from airfare.radio.linux.netlink import Netlink

def together(self, requests, together=Netlink.together):
    interfaces = [name for _, name in socket.if_nameindex()]
    if any(each.kind == {kind} and {part!r} in each.body for each in requests):
        {line}
    return together(self, requests)

Netlink.together = together
"""


def handle_of(number):
    return struct.pack("=I", MAJOR << 16 | number)


def before_each_batch(monkeypatch, hook):
    """In this process, the hook sees the requests of each batch in the thread that sends it, and may return others."""
    together = Netlink.together
    monkeypatch.setattr(Netlink, "together", lambda self, requests: together(self, hook(requests) or requests))


def before_classes_change(line, folder, monkeypatch, number=None):
    """Relays that start from now on run this line of Python first. It sees the names of their `interfaces`."""
    (folder / "site").mkdir()
    program = _IN_EVERY_RELAY.format(kind=NEW_CLASS, part=handle_of(number) if number else b"", line=line)
    (folder / "site" / "sitecustomize.py").write_text(program)
    monkeypatch.setenv("PYTHONPATH", str(folder / "site"), prepend=":")
