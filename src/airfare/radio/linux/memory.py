"""Keeps the program of `shaping/recall.py` on each device that shapes, with the maps that it needs."""

import contextlib
import logging
import os
import socket
import time
import weakref
from collections.abc import Mapping
from functools import cached_property, partial
from ipaddress import ip_network

from airfare.radio.linux import ebpf, headers
from airfare.radio.linux.datapath.bypass import Missed
from airfare.radio.linux.datapath.channel import Channel
from airfare.radio.linux.datapath.detour import Detour, index_of
from airfare.radio.linux.datapath.htb import Requests
from airfare.radio.linux.datapath.queue import hooks_kind
from airfare.radio.linux.datapath.table import LEASE_MS
from airfare.radio.linux.netlink import Netlink
from airfare.radio.linux.shaping import recall

log = logging.getLogger(__name__)

FLOWS = 16_384  # That takes 2 MB. A busy flow is never the one that is forgotten.
MAX_FENCED = 65_536


class Memory:
    """What all of a relay's devices share. Its maps are made when the first needs them."""

    def __init__(self) -> None:
        self._fenced: dict[str, bool] = {}
        self._prefixes: ebpf.PrefixTrie | None = None

    @cached_property
    def maps(self) -> tuple[int, int]:
        """Raises OSError."""
        weakref.finalize(self, os.close, flows := ebpf.recent_hash(FLOWS, recall.KEY_BYTES, recall.VALUE_BYTES))
        self._prefixes = ebpf.PrefixTrie(MAX_FENCED)
        weakref.finalize(self, self._prefixes.close)
        return flows, self._prefixes.fd

    def fence(self, prefixes: Mapping[str, bool]) -> None:
        """Takes those of the plain links, and whether each has a fence."""
        if self._prefixes:
            for prefix in self._fenced.keys() - prefixes.keys():
                with contextlib.suppress(OSError):
                    self._prefixes.remove(*_key(prefix))
            for prefix, is_fenced in prefixes.items() - self._fenced.items():
                with contextlib.suppress(OSError):
                    self._prefixes.put(*_key(prefix), is_fenced)
            self._fenced = dict(prefixes)


class Recall:
    """The programs for one queue. That of a fence only notes classes."""

    def __init__(self, memory: Memory, device: str, channel: Channel, *, is_fence: bool = False) -> None:
        self.is_attached = False
        self._memory, self._device, self._channel, self._is_fence = memory, device, channel, is_fence
        self._state: ebpf.SharedArray | None = None
        self._links: list[int] = []  # tcx's descriptors
        self._filtered: list[Requests] = []  # the devices on which an older kernel has a filter in their place
        self._own_hooks: list[Requests] = []  # those of them whose `clsact` we have added
        self._has_complained = False
        weakref.finalize(self, _close_all, self._links)

    def missed(self) -> Missed:
        words = self._state.words if self._state else None
        return Missed(words[recall.MISSED_BYTES], words[recall.FORWARDED_BYTES]) if words else Missed()

    def renew_lease(self, *, is_wanted: bool) -> None:
        if self._state:
            self._state.words[recall.LEASE_NS] = is_wanted * (time.monotonic_ns() + LEASE_MS * 10**6)

    async def attach(self, detour: Detour | None) -> None:
        try:
            await self._channel.change(partial(self._attach, detour))
        except OSError as error:
            await self.detach()
            if not (self._has_complained or self._is_fence):
                log.warning(
                    "a flush of the firewall will stall the streams on %s for a moment: %s", self._device, error
                )
            self._has_complained = True
        else:
            self.is_attached = True

    async def is_disturbed(self) -> bool:
        """Only a filter can be removed by another program. Raises OSError."""
        questions = [each.get_steering() for each in self._filtered]
        answers = await self._channel.change(lambda netlink: netlink.each(questions)) if questions else []
        return not all(isinstance(each, bytes) for each in answers)

    async def detach(self) -> None:
        """It removes an earlier run's filter too. SQM could not add its own queue beside a `clsact`."""
        self.is_attached = False
        self._filtered.clear()
        with contextlib.suppress(OSError):
            await self._channel.change(lambda _: _close_all(self._links))
            requests = [Requests(socket.if_nametoindex(self._device)).delete_steering()]
            requests += [self._own_hooks.pop().delete_hooks() for _ in list(self._own_hooks)]
            await self._channel.change(lambda netlink: netlink.each(requests))

    def _attach(self, detour: Detour | None, netlink: Netlink) -> None:
        if self._state is None:
            self._state = ebpf.SharedArray(1, recall.FORWARDED_BYTES + 1)
            weakref.finalize(self, self._state.close)
        maps, index = recall.Maps(*self._memory.maps, self._state.fd), socket.if_nametoindex(self._device)
        if self._is_fence:
            self._hook(netlink, index, recall.noting_program(maps))
        elif detour:
            if not detour.has_entrance:
                raise OSError("its detour has no entrance")
            self._hook(netlink, index_of(detour.device), recall.recalling_program(maps, is_detour=True))
            self._hook(netlink, index, recall.recalling_program(maps, entrance=index_of(detour.entrance)))
        else:
            self._hook(netlink, index, recall.recalling_program(maps))

    def _hook(self, netlink: Netlink, index: int, program: ebpf.Program) -> None:
        loaded = ebpf.load_classifier(program)
        try:
            with contextlib.suppress(OSError):
                self._links.append(ebpf.attach_outward(loaded, index))
                return
            requests, kind = Requests(index), hooks_kind(netlink, index)
            if kind == "ingress":
                raise OSError("before Linux 6.6, an ingress queue leaves no place for our filter")
            self._own_hooks += [] if kind else [requests]
            for answer in netlink.each([*([] if kind else [requests.add_hooks()]), requests.steer(loaded)]):
                if isinstance(answer, OSError):
                    raise answer
            self._filtered.append(requests)
        finally:
            os.close(loaded)


def _close_all(descriptors: list[int]) -> None:
    while descriptors:
        os.close(descriptors.pop())


def _key(prefix: str) -> tuple[bytes, int]:
    network = ip_network(prefix)
    before = headers.MAPPED if network.version == 4 else b""
    return before + network.network_address.packed, 8 * len(before) + network.prefixlen
