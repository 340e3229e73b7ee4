import contextlib
import errno
import os
import socket
import struct
from unittest.mock import Mock

import pytest

from airfare.radio.linux.netlink import ROUTE, Netlink, Request

ENTRY, DONE, INTERRUPTED = 20, 3, 0x10
GET_LINK = 18


def dump_of(monkeypatch, *flags):
    """The kernel answers each question with one entry, which has the question's number and these flags."""
    replies = [
        struct.pack("=IHHIII", 20, ENTRY, each, number, 0, number) + struct.pack("=IHHIIi", 20, DONE, 0, number, 0, 0)
        for number, each in enumerate(flags, 1)
    ]
    monkeypatch.setattr(socket, "socket", lambda *_: Mock(recv=Mock(side_effect=replies)))
    return Netlink(ROUTE).dump(ENTRY, b"")


def test_a_list_that_changes_while_it_is_read_is_asked_for_again(monkeypatch):
    assert dump_of(monkeypatch, INTERRUPTED, 0) == [struct.pack("=I", 2)]


def test_a_refusal_is_reported_after_earlier_answers_have_overflowed_the_socket():
    missing_interface = Request(GET_LINK, 0, struct.pack("=4xi8x", 2**30))
    with contextlib.closing(Netlink(ROUTE)) as netlink:
        netlink._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
        with pytest.raises(OSError, match="No buffer space"):
            netlink.together([missing_interface] * 1000)
        assert isinstance(netlink.together([missing_interface])[0], OSError)


def test_every_refusal_of_a_large_batch_of_changes_is_reported():
    missing_interface = Request(GET_LINK, 0, struct.pack("=4xi8x", 2**30))
    with contextlib.closing(Netlink(ROUTE)) as netlink:
        assert [each.errno for each in netlink.each_change([missing_interface] * 2000)] == [errno.ENODEV] * 2000


@pytest.mark.parametrize(("machine", "option"), [("mips", 31), ("mips64", 31), ("armv7l", 32), ("x86_64", 32)])
def test_a_large_batch_enlarges_the_send_buffer_by_the_option_of_its_processor(monkeypatch, machine, option):
    monkeypatch.setattr(socket, "socket", lambda *_: out)
    monkeypatch.setattr(os, "uname", lambda: Mock(machine=machine))
    monkeypatch.setattr(os, "read", Mock(side_effect=BlockingIOError))
    out = Mock()
    Netlink(ROUTE).together([Request(GET_LINK, 0, bytes(400_000))])
    out.setsockopt.assert_called_once_with(socket.SOL_SOCKET, option, 400_016)


def test_a_list_that_never_stops_changing_is_an_error_and_not_a_short_list(monkeypatch):
    with pytest.raises(OSError, match="changed"):
        dump_of(monkeypatch, *[INTERRUPTED] * 9)
