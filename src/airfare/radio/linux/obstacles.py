"""Finds what keeps a relay from holding packets to their grants, and tells the operator what to do about it."""

import contextlib
import logging
import math
import time
from collections.abc import Collection, Mapping
from functools import partial
from ipaddress import ip_address

from airfare.radio.linux.datapath.channel import Channel
from airfare.radio.linux.datapath.nftables import offloaded_devices
from airfare.radio.linux.datapath.queue import Queue
from airfare.radio.linux.datapath.stacking import stacked_on
from airfare.radio.linux.datapath.table import Table
from airfare.radio.linux.kernel import Address
from airfare.radio.linux.shaping.unclassed import CLASHING
from airfare.radio.linux.shaping.unshaped import Unshaped

log = logging.getLogger(__name__)

MISSING_S = 2.0  # for which rules that have been removed may take to load again, before the streams stall
TELLING_S = 0.5  # Where nothing holds packets meanwhile, streams stall at once, and until this long after the repair.


class Obstacles:
    def __init__(self, queues: Mapping[str, Queue], tables: Collection[Table]) -> None:
        self._queues, self._tables = queues, tables
        self._offloaded: set[str] = set()  # the interfaces that are in a flowtable
        self.clashing: frozenset[Address] = frozenset()

    @property
    def unshaped(self) -> Unshaped:
        lacks_rules, since = self._lacks_rules, time.monotonic() - TELLING_S
        was_flushed = any(table.missing_since < math.inf or table.mended_at > since for table in self._tables)
        failed = (name for name, queue in self._queues.items() if queue.has_failed or lacks_rules)
        exposed = (name for name, queue in self._queues.items() if was_flushed and not queue.outlasts_a_flush)
        return Unshaped(self._bypassed.union(failed, exposed), self.clashing)

    @property
    def lets_marks_through(self) -> bool:
        """Whether packets with no grant may leave with the marks that their senders gave them."""
        return self._lacks_rules or bool(self._bypassed)

    @property
    def _lacks_rules(self) -> bool:
        return any(table.failing or time.monotonic() > table.missing_since + MISSING_S for table in self._tables)

    @property
    def _bypassed(self) -> frozenset[str]:
        return frozenset(name for name, queue in self._queues.items() if queue.is_bypassed or name in self._offloaded)

    async def read_flowtables(self, names: Mapping[str, str], netfilter: Channel, routing: Channel) -> None:
        """Takes nftables' name for each interface."""
        with contextlib.suppress(OSError):
            if devices := await netfilter.read(offloaded_devices):  # OpenWrt lists the lowest devices.
                devices = await routing.read(partial(stacked_on, devices))
            before, self._offloaded = self._offloaded, {name for name in self._queues if names[name] in devices}
            for name in self._offloaded - before:
                log.error("grants are not enforced on %s, since it is in a flowtable: turn flow offloading off", name)

    async def read_clashes(self, classifier: Table) -> None:
        with contextlib.suppress(OSError):
            found = [ip_address(each.key) for name in CLASHING.values() for each in await classifier.read(name)]
            before, self.clashing = self.clashing, frozenset(found)
            for address in self.clashing - before:
                advice = "give them no mark, in a chain of the priority `mangle`, and then restart the relay"
                log.error("no stream can go to %s, since the firewall classes its packets: %s", address, advice)
