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
from airfare.radio.linux.datapath.queue import COMPLAIN_S, Queue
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
        self._complain_at = -math.inf

    @property
    def unshaped(self) -> Unshaped:
        lacks_rules, since = self._lacks_rules, time.monotonic() - TELLING_S
        was_flushed = any(table.missing_since < math.inf or table.mended_at > since for table in self._tables)
        failed = (name for name, queue in self._queues.items() if queue.has_failed or lacks_rules)
        exposed = (name for name, queue in self._queues.items() if was_flushed and not queue.outlasts_a_flush)
        return Unshaped(frozenset(self._offloaded.union(failed, exposed)), self.clashing, self._suspected)

    @property
    def lets_marks_through(self) -> bool:
        """Whether packets with no grant may leave with the marks that their senders gave them."""
        return self._lacks_rules or bool(self._offloaded or self._suspected)

    @property
    def _lacks_rules(self) -> bool:
        return any(table.failing or time.monotonic() > table.missing_since + MISSING_S for table in self._tables)

    @property
    def _suspected(self) -> frozenset[str]:
        return frozenset(name for name, queue in self._queues.items() if queue.is_bypassed)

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
            self.clashing, now = frozenset(found), time.monotonic()
            if found and now >= self._complain_at:
                self._complain_at, advice = now + COMPLAIN_S, "give them no mark, in a chain of the priority `mangle`"
                log.error(
                    "no stream can go to %s, since the firewall classes its packets: %s", min(found, key=str), advice
                )
