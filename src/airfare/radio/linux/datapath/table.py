"""Keeps an nftables table true to its description, and puts it back when someone removes or changes it.

Rules are text that an operator can read and try, so `nft` compiles them. All else goes by netlink: changes of the
sets' elements, readings and checks.
"""

import contextlib
import logging
import math
import time
from collections.abc import Iterable, Mapping, Sequence
from functools import partial

from airfare.radio.linux.datapath.channel import Channel
from airfare.radio.linux.datapath.elements import Element, encoder_for
from airfare.radio.linux.datapath.nftables import TableRequests, commit
from airfare.radio.linux.datapath.programs import ProgramError, run, succeeds
from airfare.radio.linux.datapath.ruleset import NamedSet, Ruleset, SetChange, in_transactions, script
from airfare.radio.linux.datapath.tracked import Tracked
from airfare.radio.linux.netlink import NETFILTER, Request

log = logging.getLogger(__name__)

LEASE_MS = 4000  # the timeout of the elements that a relay renews, so that some rules end with it
CHECKED_AT_ONCE = 64  # elements of each set. A larger one is checked in turns, to bound the processor time.


class HeldSet:
    """The elements that the kernel has been asked to hold in one set."""

    def __init__(self) -> None:
        self.elements: dict[str, str] = {}
        self.refused: set[str] = set()
        self._source: Mapping[str, str] | None = None
        self._unchecked: list[str] = []

    def next_to_check(self) -> list[str]:
        unchecked = self._unchecked or list(self.elements)
        self._unchecked = unchecked[CHECKED_AT_ONCE:]
        return unchecked[:CHECKED_AT_ONCE]

    def follow(self, wanted: NamedSet) -> SetChange:
        """An element that does not fit its type is left out, so that it cannot take the others down with it."""
        change, elements = SetChange(), wanted.elements
        for key in self._suspects(elements):
            value = elements.get(key)
            if value is None:
                self.refused.discard(key)
            if value == self.elements.get(key):
                continue
            encoder = encoder_for(wanted.declaration)
            if self.elements.pop(key, None) is not None:
                change.stale[key] = encoder.encode(key)
            if value is None:
                continue
            try:
                change.fresh[f"{key} : {value}" if value else key] = encoder.encode(key, value)
            except ValueError:
                if key not in self.refused:
                    log.error("nftables cannot hold the element %s, which is not enforced", key)
                self.refused.add(key)
            else:
                self.elements[key] = value
                self.refused.discard(key)
        return change

    def _suspects(self, elements: Mapping[str, str]) -> set[str]:
        """The keys that may have changed. Only a `Tracked` may be changed in place."""
        changed = elements.take_changed() if isinstance(elements, Tracked) else set()
        before, self._source = self._source, elements
        return changed if elements is before else {*elements, *self.elements, *self.refused}


class Table:
    def __init__(self, name: str, channel: Channel | None = None) -> None:
        """Takes its family and its name, such as "inet airfare". Tables may share a netfilter channel."""
        self.complaint = ""  # why the table could not be loaded
        self.held_since = math.inf  # It is infinite while the rules are not known to be in force.
        self.missing_since = math.inf  # likewise, while they are not known to be missing
        self.mended_at = -math.inf  # when rules that were missing last came back
        self._name, self._requests = name, TableRequests(name)
        self._channel = channel or Channel(NETFILTER)
        self._loaded: Ruleset | None = None
        self._sets: dict[str, HeldSet] = {}
        self.loads = 0  # counts each beginning and each end of a run of `nft`, or of several transactions
        self._fingerprint: int | None = None  # of the kernel's rules, just after the last run of `nft`
        self._needs_repair = False

    @property
    def is_loaded(self) -> bool:
        return self._loaded is not None

    @property
    def is_missing(self) -> bool:
        return self.is_loaded and self.missing_since < math.inf

    @property
    def working(self) -> bool:
        """Whether every rule and element is in force."""
        return self.is_loaded and not any(each.refused for each in self._sets.values())

    @property
    def failing(self) -> bool:
        """Whether the table could not be loaded at all."""
        return bool(self.complaint)

    async def apply(self, wanted: Ruleset) -> None:
        """Calls must not overlap. After a failure it does nothing until the next `check`."""
        needs_repair, self._needs_repair = self._needs_repair, False
        if self.failing and not needs_repair:
            return
        if self._loaded and not needs_repair:
            try:
                return await self._change(self._loaded, wanted)
            except (OSError, ProgramError) as error:
                log.warning("the table %s was disturbed, and is being loaded again: %s", self._name, error)
        self._note_missing()
        try:
            self._sets = {}
            await self._change(None, wanted)
        except (OSError, ProgramError) as error:
            if str(error) != self.complaint:
                log.error("grants are not enforced without the table %s: %s", self._name, error)
            self._loaded, self.complaint = None, str(error)
        else:
            if self.missing_since < math.inf:
                self.mended_at = time.monotonic()
            self.held_since, self.missing_since = time.monotonic(), math.inf

    async def would_load(self, wanted: Ruleset) -> bool:
        """Whether the kernel would take these rules beside those that they inherit."""
        changes = dict.fromkeys(wanted.sets, SetChange())
        return await succeeds("nft --check -f -", script(self._name, None, wanted, changes))

    async def check(self) -> None:
        """Has the next `apply` put back rules or elements that have vanished, or try again where it has failed."""
        loaded, loads = self._loaded, self.loads
        if loaded is None:
            self._needs_repair = self.failing
            return
        with contextlib.suppress(OSError):
            found = await self._channel.read(self._requests.count_rules)
            is_settled = loads == self.loads and loads % 2 == 0
            self._needs_repair |= is_settled and found < sum(len(chain.rules) for chain in loaded.chains.values())
            is_disturbed = await self.has_other_rules() or await self._lacks_elements(loaded)
            self._needs_repair |= is_disturbed and is_settled and loads == self.loads
        if self._needs_repair:
            self._note_missing()

    def _note_missing(self) -> None:
        if self.is_loaded:  # A first load replaces no rule that it knows of.
            self.held_since, self.missing_since = math.inf, min(self.missing_since, time.monotonic())

    async def has_other_rules(self) -> bool:
        """Whether another program has removed, changed or reloaded them. Raises OSError."""
        found = await self._channel.read(self._requests.fingerprint)
        return found is None or found != self._fingerprint

    async def _lacks_elements(self, loaded: Ruleset) -> bool:
        """A reading can overtake a change of ours, so after a miss they are read again in line with the changes."""
        lasting = {name: each.declaration for name, each in loaded.sets.items() if "timeout" not in each.declaration}
        turns = [(name, held, held.next_to_check()) for name, held in self._sets.items() if name in lasting]
        for call in self._channel.read, self._channel.change:
            questions = {
                name: [encoder_for(lasting[name]).question(key) for key in keys if key in held.elements]
                for name, held, keys in turns
            }
            if not await call(partial(self._requests.lacks, questions)):
                return False
        return True

    async def has_rules(self, chain: str) -> bool:
        """Whether the kernel has any rule in this chain, from whichever run."""
        with contextlib.suppress(OSError):
            return bool(await self._channel.read(lambda netlink: self._requests.count_rules(netlink, chain)))
        return False

    async def is_hooked_to(self, chain: str, device: str) -> bool:
        with contextlib.suppress(OSError):
            return device in await self._channel.read(lambda netlink: self._requests.hooked_devices(netlink, chain))
        return False

    async def read(self, set_name: str) -> list[Element]:
        """What the kernel has in a set, with the counters. Raises OSError, as when the table has been removed."""
        return await self._channel.read(lambda netlink: self._requests.read_elements(netlink, set_name))

    async def renew(self, set_name: str) -> None:
        """Restarts the timeouts of a set's elements. If the table is gone, the next check finds that."""
        if self._loaded and set_name in self._sets:
            encoder = encoder_for(self._loaded.sets[set_name].declaration)
            elements = [encoder.encode(*each) for each in self._sets[set_name].elements.items()]
            with contextlib.suppress(OSError):
                await self._commit([self._requests.flush(set_name), *self._requests.add(set_name, elements)])

    async def remove(self) -> None:
        self._loaded, self.complaint = None, ""
        with contextlib.suppress(OSError):
            await self._commit([self._requests.delete_table()])

    async def _change(self, loaded: Ruleset | None, wanted: Ruleset) -> None:
        self._sets = {name: self._sets.get(name) or HeldSet() for name in wanted.sets}
        changes = {name: self._sets[name].follow(each) for name, each in wanted.sets.items()}
        has_same_rules = bool(loaded and loaded.has_rules_of(wanted))
        parts = in_transactions(changes, deletes_at_once=not has_same_rules)  # A chain goes with the last way to it.
        takes_steps = len(parts) > 1 or not has_same_rules  # A check in between would miss what is yet to come.
        self.loads += takes_steps
        try:
            if not has_same_rules:
                await self._load(script(self._name, loaded, wanted, parts.pop(0)))
            for part in parts:
                requests: list[Request] = []
                for name, change in part.items():
                    requests += self._requests.delete(name, list(change.stale.values()))
                    requests += self._requests.add(name, list(change.fresh.values()))
                await self._commit(requests)
            self._loaded, self.complaint = wanted, ""
        finally:
            self.loads += takes_steps

    async def _load(self, lines: Iterable[str]) -> None:
        await run("nft -f -", lines)
        with contextlib.suppress(OSError):  # The next check then has the table loaded again.
            self._fingerprint = await self._channel.read(self._requests.fingerprint)

    async def _commit(self, requests: Sequence[Request]) -> None:
        if requests:
            await self._channel.change(lambda netlink: commit(netlink, requests))
