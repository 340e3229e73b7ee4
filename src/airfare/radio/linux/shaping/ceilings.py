"""Polices the sum of what each listed household receives, and of what it sends. Nothing here does any I/O.

A class holds a household to its ceiling without loss, but only on one interface, and its stream has a class of its own.
So all of its packets also draw on one token bucket. That is never empty while they all pass one class.

The household's bucket is named by the packet's firewall mark, which is cleared again at once. A packet that already
has a mark draws on a bucket for its own prefix instead.
"""

import math

from airfare.model.households import ListedHousehold, first_address, shape_of
from airfare.radio.linux.datapath.programs import braced
from airfare.radio.linux.datapath.ruleset import MESH, Chain, NamedSet, Ruleset
from airfare.radio.linux.datapath.tracked import Tracked
from airfare.radio.linux.shaping import lease
from airfare.radio.linux.shaping.classes import FRESH_LANES, HOUSEHOLDS, PLANS, class_span
from airfare.radio.linux.shaping.lanes import REST_MS, fleeting_set
from airfare.radio.linux.shaping.pace import HEADERS
from airfare.radio.linux.shaping.rules import FROM_HERE, HOOK_PRIORITY, NOT_OUR_CLASS, OPERATORS_CLASSES, masked
from airfare.radio.linux.shaping.tickets import PRIVATE, ticket_span

SIDES = "daddr", "saddr"  # for downloads and uploads
BURST_BYTES = 500_000  # that a household may draw above its ceiling, after a rest
QUEUED_S = 0.5  # The bucket also has room for what its class may queue.
SMALL_BYTES = 300  # voice, DNS and acknowledgements, which a plan does not count
RATE_STEP = 1.01  # Ceilings are rounded to these steps, since each rate needs a chain.
_STEP_AT, _SIDE_AT = 20, 19  # the lowest bits of those in a mark. The household's number is below them.


class Ceilings:
    def __init__(self) -> None:
        self._marks: dict[tuple[str, int, int], Tracked[str, str]] = {}  # by side, and the shape of the prefix
        self._steps: dict[int, Chain] = {}
        self._verdicts: dict[tuple[str, int, int], Tracked[str, str]] = {}  # like `_marks`, for packets that have one
        self._by_prefix: dict[str, Chain] = {}  # the chains that those lead to
        self._exempt: dict[tuple[str, int, int], Tracked[str, str]] = {}  # the same prefixes, as senders to a LAN

    def put(self, household: ListedHousehold, number: int) -> None:
        self.remove(household)
        for place, side in enumerate(SIDES):
            if kbps := household.ceiling(uploads=side == "saddr"):
                if (step := round(math.log(kbps, RATE_STEP))) not in self._steps:
                    self._steps[step] = Chain(
                        [f"update @buckets {{ meta mark {_is_over(step)} }} drop", "goto unmarking"]
                    )
                mark = f"{step << _STEP_AT | place << _SIDE_AT | number % 2**_SIDE_AT:#x}"
                for prefix in household.prefixes:
                    self._marks.setdefault((side, *shape_of(prefix)), Tracked())[first_address(prefix)] = mark
                    self._put_prefix(side, prefix, step)

    def _put_prefix(self, side: str, prefix: str, step: int) -> None:
        """A bucket keeps the rate that it was made with, so the step is a part of its key."""
        version, length = shape_of(prefix)
        if (chain := f"ceiling{step}_{side}{version}_{length}") not in self._by_prefix:
            key = f"jhash {masked(side, version, length)} mod {2**32 - 1} seed {2 * step + SIDES.index(side) + 1}"
            self._by_prefix[chain] = Chain([f"update @prefix_buckets {{ {key} {_is_over(step)} }} drop"])
        self._verdicts.setdefault((side, version, length), Tracked())[first_address(prefix)] = f"jump {chain}"
        self._exempt.setdefault((side, version, length), Tracked())[first_address(prefix)] = "accept"

    def remove(self, household: ListedHousehold) -> None:
        for prefix in household.prefixes:
            for side in SIDES:
                if marks := self._marks.get((side, *shape_of(prefix))):
                    marks.pop(first_address(prefix), None)
                    for verdicts in self._verdicts, self._exempt:
                        verdicts[side, *shape_of(prefix)].pop(first_address(prefix), None)

    def rules(self) -> Ruleset:
        """They go in the lease's table. On this router's own LANs, only what comes from the internet counts."""
        if not self._marks:
            return Ruleset()
        verdicts = {f"{step << _STEP_AT:#x}": f"goto ceiling{step}" for step in self._steps}
        sets = {"ceilings": NamedSet("type mark : verdict;", verdicts), "buckets": fleeting_set("type mark", REST_MS)}
        lookups: dict[str, list[str]] = {side: [] for side in SIDES}
        from_a_household = []
        for (side, version, length), marks in sorted(self._marks.items()):
            sets[name := f"ceiling_{side}{version}_{length}"] = NamedSet(f"type ipv{version}_addr : mark;", marks)
            lookups[side].append(f"meta mark set {masked(side, version, length)} map @{name} jump by_ceiling")
            from_a_household.append(f"meta mark set {masked('saddr', version, length)} map @{name} goto unmarking")
        sets["prefix_buckets"] = fleeting_set("typeof numgen inc mod 2", REST_MS)  # any 32-bit integer
        marked: dict[str, list[str]] = {side: [] for side in SIDES}
        for (side, version, length), jumps in sorted(self._verdicts.items()):
            sets[name := f"marked_{side}{version}_{length}"] = NamedSet(f"type ipv{version}_addr : verdict;", jumps)
            marked[side].append(f"{masked(side, version, length)} vmap @{name}")
        marked_from_a_household = []
        for (side, version, length), senders in sorted(self._exempt.items()):
            sets[name := f"exempt_{side}{version}_{length}"] = NamedSet(f"type ipv{version}_addr : verdict;", senders)
            marked_from_a_household.append(f"{masked('saddr', version, length)} vmap @{name}")
        classes = HOUSEHOLDS, range(FRESH_LANES.start, PLANS.stop)
        summing = [
            f"meta nfproto != @{lease.SET} accept",
            f"meta length <= {SMALL_BYTES} accept",
            f"oifname != {MESH} goto to_a_lan",
            *(f"meta priority {class_span(each)} goto both_ceilings" for each in classes),
            f"meta priority {ticket_span(OPERATORS_CLASSES)} {NOT_OUR_CLASS} goto both_ceilings",
        ]
        exempt = [f"iifname {MESH}", FROM_HERE]
        exempt += [f"{header} saddr {braced(prefixes)}" for header, prefixes in PRIVATE.items()]
        chains = {
            "summing": Chain(summing, f"postrouting priority {HOOK_PRIORITY + 5}"),
            "to_a_lan": Chain(
                [
                    *(f"{each} accept" for each in exempt),
                    "meta mark != 0 goto marked_to_a_lan",
                    "goto from_the_internet",
                ]
            ),
            "from_the_internet": Chain(from_a_household + lookups["daddr"]),
            "marked_to_a_lan": Chain(marked_from_a_household + marked["daddr"]),
            "both_ceilings": Chain(["meta mark != 0 goto marked", *lookups["saddr"], *lookups["daddr"]]),
            "marked": Chain(marked["saddr"] + marked["daddr"]),
            "by_ceiling": Chain([f"meta mark & {2**32 - 2**_STEP_AT:#x} vmap @ceilings", "goto unmarking"]),
            "unmarking": Chain(["meta mark set 0"]),
        }
        chains |= {f"ceiling{step}": chain for step, chain in self._steps.items()}
        return Ruleset(chains | self._by_prefix, sets)


def _is_over(step: int) -> str:
    rate = round(RATE_STEP**step * HEADERS * 125)
    return f"limit rate over {rate} bytes/second burst {BURST_BYTES + round(QUEUED_S * rate)} bytes"
