"""Holds each listed household to its ceiling and its weight while it has no stream. Nothing here does any I/O.

Maps give all of a household's prefixes one ticket. When its first packet leaves by an interface, the kernel notes
that in a set, and the relay then makes a class there, which stays. So a file can be given to every relay, and each
has classes only for the households that it carries. Until its class is made, a household has a lane like any other.

After a rest, a household's first bytes still go in a fresh lane, so that a plan does not slow its pages. That burst is
no more than its ceiling would have let through during the rest.
"""

import math
import sys
from collections import Counter
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from itertools import cycle

from airfare.model.households import ListedHousehold, first_address, shape_of
from airfare.radio.linux.datapath.elements import Element
from airfare.radio.linux.datapath.ruleset import Chain, NamedSet, Ruleset, first_bytes
from airfare.radio.linux.datapath.tracked import Tracked
from airfare.radio.linux.shaping.ceilings import BURST_BYTES, SIDES, Ceilings
from airfare.radio.linux.shaping.classes import PLANS, Classes, class_id, class_span
from airfare.radio.linux.shaping.lanes import LISTED, NOTING_RESTS, REST_MS, fleeting_set
from airfare.radio.linux.shaping.rules import masked
from airfare.radio.linux.shaping.tickets import TICKETS, ticket_id

LEAST_BURSTING_KBPS = BURST_BYTES * 8 / REST_MS
NEWCOMERS_S = 0.25  # between readings of the households that need a class
NEWCOMER_MS = 400  # for which the kernel lists each. It takes up room until it has been collected.
MAX_NEWCOMERS = 512  # in one reading, to bound the relay's work. The others are noted at a later packet.


def newcomers_set(side: str) -> str:
    return f"new_{side}"


@dataclass(slots=True)
class _Known:
    household: ListedHousehold
    ticket: int
    classes: dict[tuple[str, str], tuple[Classes, int | None]] = field(default_factory=dict)  # by side and key


class Plans:
    def __init__(self) -> None:
        self._known: dict[tuple[str, ...], _Known] = {}  # by prefixes
        self._ceilings = Ceilings()
        self._by_ticket: dict[int, _Known] = {}
        self._free_tickets, self._numbers = iter(TICKETS[1:]), cycle(PLANS)
        self._counts: Counter[Classes] = Counter()  # of our classes on each interface
        self._tickets: dict[tuple[int, int], Tracked[str, str]] = {}  # by the shape of the prefix
        self._senders: dict[tuple[int, int], Tracked[str, str]] = {}  # those of them that have an upload ceiling
        self._unlimited = Tracked[str, str]()  # the tickets of the households that have no ceiling for downloads
        self._classes = {side: Tracked[str, str]() for side in SIDES}
        self._burstless = {side: Tracked[str, str]() for side in SIDES}
        self._unused: list[tuple[str, str, str]] = []  # the side, key and value for each class that is being made

    def follow(self, listed: Mapping[tuple[str, ...], ListedHousehold]) -> Iterator[None]:
        """Takes households by their prefixes. It yields after each change, so that its caller can take turns."""
        for prefixes in self._known.keys() - listed.keys():
            self._forget(self._known.pop(prefixes))
            yield
        for prefixes, household in listed.items():
            known = self._known.get(prefixes)
            if known is None or known.household != household:
                self._revise(known or self._add(household), household)
                yield

    def make_classes(self, side: str, newcomers: list[Element], interfaces: Mapping[str, Classes]) -> bool:
        """Takes the elements of `newcomers_set`. Returns whether `use_classes` must follow, once they are made."""
        for each in newcomers:
            interface = each.key[:-4].rstrip(b"\0").decode(errors="replace")
            known = self._by_ticket.get(ticket := int.from_bytes(each.key[-4:], sys.byteorder))
            key = f'"{interface}" . {ticket_id(ticket)}'
            if known and interface in interfaces and (side, key) not in known.classes:
                known.classes[side, key] = interfaces[interface], None
                self._shape(known, side, key)
        return bool(self._unused)

    def use_classes(self) -> None:
        for side, key, value in self._unused:
            self._classes[side][key] = value
        self._unused.clear()

    def rules(self) -> Ruleset:
        """They go in the lanes' table. Their sets' elements follow later changes."""
        if not self._known:
            return Ruleset()
        ruleset, lookups = Ruleset(), []
        for side in SIDES:
            for (version, length), tickets in sorted(self._tickets.items()):
                name = f"listed{version}_{length}"
                ruleset.sets[name] = NamedSet(f"type ipv{version}_addr : classid;", tickets)
                lookups.append(f"meta priority set {masked(side, version, length)} map @{name} goto listed_{side}")
        uploads = []
        for (version, length), tickets in sorted(self._senders.items()):
            name, sender = f"senders{version}_{length}", masked("saddr", version, length)
            ruleset.sets[name] = NamedSet(f"type ipv{version}_addr : classid;", tickets)
            uploads.append(f"meta priority @unlimited meta priority set {sender} map @{name} goto listed_saddr")
        ruleset.sets["unlimited"] = NamedSet("type classid;", self._unlimited)
        ruleset = ruleset | self._side_rules("daddr", uploads) | self._side_rules("saddr", [])
        chains = {LISTED: Chain(lookups), "planned": Chain([f"meta priority {class_span(PLANS)} accept"])}
        return ruleset | self._ceilings.rules() | Ruleset(chains, {"bursts": fleeting_set("type classid", REST_MS)})

    def _side_rules(self, side: str, first: list[str]) -> Ruleset:
        is_within_burst = f"add @bursts {{ meta priority {first_bytes(BURST_BYTES)} }}"
        rules = [
            *first,
            *NOTING_RESTS,
            f"meta priority @fresh meta priority != @burstless_{side} {is_within_burst} return",
            f"meta priority set oifname . meta priority map @plans_{side} goto planned",
            f"add @{newcomers_set(side)} {{ oifname . meta priority }}",
        ]
        sets = {
            f"burstless_{side}": NamedSet("type classid;", self._burstless[side]),
            f"plans_{side}": NamedSet("type ifname . classid : classid;", self._classes[side]),
            newcomers_set(side): fleeting_set("type ifname . classid; gc-interval 100ms", NEWCOMER_MS, MAX_NEWCOMERS),
        }
        return Ruleset({f"listed_{side}": Chain(rules)}, sets)

    def _add(self, household: ListedHousehold) -> _Known:
        known = _Known(household, next(self._free_tickets))
        self._known[household.prefixes] = self._by_ticket[known.ticket] = known
        for prefix in household.prefixes:
            self._tickets.setdefault(shape_of(prefix), Tracked())[first_address(prefix)] = ticket_id(known.ticket)
        return known

    def _revise(self, known: _Known, household: ListedHousehold) -> None:
        known.household, ticket = household, ticket_id(known.ticket)
        self._forget_ceilings(known)
        self._ceilings.put(household, known.ticket)
        if not household.ceiling_kbps:
            self._unlimited[ticket] = ""
        for prefix in household.prefixes if household.upload_ceiling_kbps else ():
            self._senders.setdefault(shape_of(prefix), Tracked())[first_address(prefix)] = ticket
        for side, burstless in self._burstless.items():
            if _ceiling_kbps(household, side) < LEAST_BURSTING_KBPS:
                burstless[ticket_id(known.ticket)] = ""
            else:
                burstless.pop(ticket_id(known.ticket), None)
        for side, key in known.classes:
            self._shape(known, side, key)

    def _shape(self, known: _Known, side: str, key: str) -> None:
        """A household that has only a name keeps its ticket, and so its lane."""
        classes, number = known.classes[side, key]
        ceiling_kbps, weight = _ceiling_kbps(known.household, side), known.household.weight
        if not number and (ceiling_kbps < math.inf or weight != 1) and self._counts[classes] < len(PLANS):
            number = next(each for each in self._numbers if each not in classes.tree)
            known.classes[side, key] = classes, number
            self._counts[classes] += 1
        if number:
            classes.set_plan(number, ceiling_kbps, weight)
        self._unused.append((side, key, class_id(number) if number else ticket_id(known.ticket)))

    def _forget_ceilings(self, known: _Known) -> None:
        self._unlimited.pop(ticket_id(known.ticket), None)
        for prefix in known.household.prefixes:
            if senders := self._senders.get(shape_of(prefix)):
                senders.pop(first_address(prefix), None)

    def _forget(self, known: _Known) -> None:
        self._forget_ceilings(known)
        self._ceilings.remove(known.household)
        del self._by_ticket[known.ticket]
        for prefix in known.household.prefixes:
            del self._tickets[shape_of(prefix)][first_address(prefix)]
        for burstless in self._burstless.values():
            burstless.pop(ticket_id(known.ticket), None)
        for (side, key), (classes, number) in known.classes.items():
            del self._classes[side][key]
            if number:
                del classes.tree[number]
                self._counts[classes] -= 1


def _ceiling_kbps(household: ListedHousehold, side: str) -> float:
    return household.ceiling(uploads=side == "saddr") or math.inf
