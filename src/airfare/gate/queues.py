"""Keeps one direction's queue in the kernel: an IFB device with the classes, and a filter on each mesh interface.

The device's root is a TBF that limits no rate, and only splits offloaded packets. HTB sends a whole packet in each
turn, so without that a sender of larger packets would get a larger share.
"""

import fcntl
import logging
import os
import socket
import struct
from collections.abc import Sequence
from contextlib import suppress
from typing import NamedTuple

from airfare.gate.classifier import FRAMING_BYTES, Classifier, sorting_program
from airfare.gate.numbers import DROP_CLASS, MAJOR, Direction
from airfare.radio.linux import ebpf
from airfare.radio.linux.datapath import htb
from airfare.radio.linux.datapath.channel import Channel
from airfare.radio.linux.datapath.detour import Detour, add_ifb, entrance_of, index_of, is_up, remove_device
from airfare.radio.linux.datapath.htb import FairQueue, Fifo, Hook, HtbClass, Requests
from airfare.radio.linux.datapath.queue import TRIAL_CLASS, hooks_kind
from airfare.radio.linux.datapath.tracked import Tracked
from airfare.radio.linux.datapath.tree import HeldTree
from airfare.radio.linux.kernel import Device
from airfare.radio.linux.netlink import Request

log = logging.getLogger(__name__)

USUAL_MTU = 1500  # An MTU limits only what is sent, so a tunnel's far end may send this much whatever ours is.
_GET_FLAGS, _FLAGS, _UP = 0x8913, struct.Struct("=16sH22x"), 1  # See netdevice(7).
_HOOKS = (Hook.OUTWARD,), (Hook.INWARD, Hook.BEFORE_SQM)  # by direction
_IDLE_CLASS = HtbClass(htb.TOP, 1, 1, 1, 1, 0, 1514)


class RelayNotReadyError(OSError):
    """The relay has not made the place where the gate must pick packets out. It may be about to."""


class _Place(NamedTuple):
    """Where one mesh interface's packets are picked out."""

    device: int  # the index of the interface, or of the entrance to its relay's detour
    hook: Hook
    mtu: int


class Queue:
    def __init__(self, direction: Direction, classes: Tracked[int, HtbClass], classifier: Classifier) -> None:
        self.device = f"afh_{direction.name.lower()}"
        self._direction, self._classes, self._classifier = direction, classes, classifier
        self._channel, self._requests = Channel(socket.NETLINK_ROUTE), Requests(index_of(self.device), MAJOR)
        self._held: HeldTree | None = None
        self._places: list[_Place] | None = None  # for which it has been built

    @property
    def is_built(self) -> bool:
        return self._places is not None

    @property
    def drops_packets(self) -> bool:
        """Whether its filters lead to a device that is gone or down. Asking needs no lock of the kernel's."""
        try:
            with socket.socket(type=socket.SOCK_DGRAM) as asker:
                answer = fcntl.ioctl(asker, _GET_FLAGS, _FLAGS.pack(self.device.encode(), 0))
        except OSError:
            return self._places is not None
        return not _FLAGS.unpack(answer)[1] & _UP

    async def write(self) -> None:
        """If the kernel refuses a change, the next `mend` builds it all again."""
        if (held := self._held) and (changed := self._classes.take_changed()):
            try:
                await self._send([request for _, request in held.change(self._classes, changed)])
            except OSError as error:
                log.warning("the classes on %s could not be changed: %s", self.device, error)
                self._held = None

    async def mend(self, interfaces: Sequence[Device]) -> None:
        """Builds whatever is missing. Raises OSError, and then no packet passes through the queue."""
        try:
            places = [await self._place_for(each) for each in interfaces]
            if places == self._places and await self._is_whole():
                return
            await self.remove(interfaces)
            await self._build(places)
        except OSError:
            await self.remove(interfaces)
            raise

    async def remove(self, interfaces: Sequence[Device]) -> None:
        """In this order, or packets would be sent to a device that is gone. It removes an earlier run's queue too."""
        self._held, self._places = None, None
        indexes = [index for each in interfaces for index in (each.index, index_of(entrance_of(each.name)))]
        with suppress(OSError):
            await self._send(
                [Requests(each).delete_diversion(hook) for each in indexes for hook in _HOOKS[self._direction]]
            )
        await remove_device(self._channel, self.device)

    async def _place_for(self, interface: Device) -> _Place:
        hooks = await self._channel.change(lambda netlink: hooks_kind(netlink, interface.index))
        if self._direction is Direction.UP:
            return _Place(interface.index, Hook.BEFORE_SQM if hooks == "ingress" else Hook.INWARD, interface.mtu)
        if await is_up(self._channel, entrance := entrance_of(interface.name)):
            return _Place(index_of(entrance), Hook.OUTWARD, interface.mtu)
        if await is_up(self._channel, Detour(interface.name, self._channel).device):
            raise RelayNotReadyError(
                f"the relay cannot load eBPF, which {interface.name}'s own queue calls for: give it CAP_BPF"
            )
        if hooks == "ingress":
            raise RelayNotReadyError(
                f"{interface.name} has an ingress queue that its relay has not seen: start or restart the relay"
            )
        return _Place(interface.index, Hook.OUTWARD, interface.mtu)

    async def _is_whole(self) -> bool:
        if not self._held:
            return False
        questions = [Requests(each.device).get_diversion(each.hook) for each in self._places or ()]
        questions += [self._requests.get_class(number) for number in list(self._classes)[:1]]
        await self.write()
        answers = await self._channel.change(lambda netlink: netlink.each(questions))
        if all(isinstance(each, bytes) for each in answers) and await is_up(self._channel, self.device):
            return True
        log.warning("the queue on %s was disturbed, and is being built again", self.device)
        return False

    async def _build(self, places: list[_Place]) -> None:
        ours = self._requests
        await add_ifb(self._channel, self.device)
        sorting = ebpf.load_classifier(sorting_program())
        try:
            await self._send([*ours.add_root_that_splits(_frame_bytes(places)), ours.classify_by_ebpf(sorting)])
            await self._send([ours.set_class(DROP_CLASS, _IDLE_CLASS), ours.set_leaf(DROP_CLASS, Fifo(0))])
        finally:
            os.close(sorting)
        held = HeldTree(ours, has_fq_codel=await self._has_fq_codel())
        self._classes.take_changed()
        await self._send([request for _, request in held.change(self._classes, list(self._classes))])
        await self._pick_out(places, ours.index)
        self._held = held

    async def _pick_out(self, places: list[_Place], to_index: int | None) -> None:
        picking = ebpf.load_classifier(
            self._classifier.picking_program(self._direction, to_index, _frame_bytes(places))
        )
        try:
            for place in places:
                theirs = Requests(place.device)
                with suppress(FileExistsError):
                    await self._send([theirs.add_hooks()])
                await self._send([theirs.divert(picking, to_index, place.hook)])
        finally:
            os.close(picking)
        self._places = places

    async def _has_fq_codel(self) -> bool:
        await self._send([self._requests.set_class(TRIAL_CLASS, _IDLE_CLASS)])
        try:
            await self._send([self._requests.set_leaf(TRIAL_CLASS, FairQueue(1, 1))])
        except OSError:
            return False
        finally:
            await self._send([self._requests.delete_class(TRIAL_CLASS)])
        return True

    async def _send(self, requests: Sequence[Request]) -> None:
        """Raises the first refusal, once all have been tried."""
        for answer in await self._channel.change(lambda netlink: netlink.each(requests)) if requests else ():
            if isinstance(answer, OSError):
                raise answer


class Tap(Queue):
    """For a gate that only observes. It has no device and no classes, and its filters only count."""

    async def _place_for(self, interface: Device) -> _Place:
        if await self._channel.change(lambda netlink: hooks_kind(netlink, interface.index)) == "ingress":
            raise OSError(f"{interface.name} has an ingress queue, as SQM makes, so nothing can count what it sends")
        return await super()._place_for(interface)

    async def _is_whole(self) -> bool:
        questions = [Requests(each.device).get_diversion(each.hook) for each in self._places or ()]
        answers = await self._channel.change(lambda netlink: netlink.each(questions))
        return all(isinstance(each, bytes) for each in answers)

    async def _build(self, places: list[_Place]) -> None:
        await self._pick_out(places, None)


def _frame_bytes(places: list[_Place]) -> int:
    """The longest frame that the TBF takes."""
    return max([USUAL_MTU, *(each.mtu for each in places)]) + FRAMING_BYTES
