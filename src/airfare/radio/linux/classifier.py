"""Keeps the table that classes packets true to the flows' rules. It sends no packet to a class that is not yet made."""

from collections.abc import Callable, Container, Iterable, Sequence

from airfare.radio.linux.datapath.ruleset import Ruleset
from airfare.radio.linux.datapath.table import Table
from airfare.radio.linux.datapath.tracked import Tracked
from airfare.radio.linux.shaping.flows import PacketFlow, Rule
from airfare.radio.linux.shaping.rules import OWN_STREAMS, TABLE, Classifying


class Classifier:
    def __init__(self, mesh: Callable[[], Sequence[str]], other_rules: Callable[[], Ruleset]) -> None:
        """The functions give the mesh interfaces' names, and what else belongs in the table."""
        self.table = Table(TABLE)  # It has a channel to itself, since a thin cannot wait.
        self.has_classes = False  # Until this run has written its classes, an earlier run's rules stay.
        self._mesh, self._other_rules = mesh, other_rules
        self._classifying = Classifying(inherits=False)
        self._made: set[int] = set()  # the streams' classes
        self._classless: set[PacketFlow] = set()  # flows whose classes are yet to be made

    async def has_old_rules(self) -> bool:
        return await self.table.has_rules("transit")

    async def inherit(self) -> None:
        """Keeps an earlier run's chain of own streams, if the kernel takes our rules beside it."""
        heir = Classifying(inherits=True)
        if await self.table.has_rules(OWN_STREAMS) and await self.table.would_load(self._ruleset(heir)):
            self._classifying = heir

    def note_classes(self, changed: Iterable[int], present: Container[int]) -> None:
        self.has_classes = True
        for number in changed:
            (self._made.add if number in present else self._made.discard)(number)

    async def write(self, rules: Tracked[PacketFlow, Rule], *, knows_all_streams: bool) -> None:
        if self._classifying.inherits and knows_all_streams:
            known, self._classifying = self._classifying.rules, Classifying(inherits=False)
            for each in known.items():
                self._classifying.put(*each)
        changed, self._classless = rules.take_changed() | self._classless, set()
        for flow in changed:
            rule = rules.get(flow)
            if rule and rule.number and rule.number not in self._made:
                self._classless.add(flow)
                rule = _without_class(rule)
            self._classifying.put(flow, rule)
        await self.table.apply(self._ruleset(self._classifying))

    def _ruleset(self, classifying: Classifying) -> Ruleset:
        return classifying.ruleset(self._mesh()) | self._other_rules()


def _without_class(rule: Rule) -> Rule | None:
    """What can be enforced until a stream's class has been made. To be dropped, a packet needs no class."""
    if rule.granted_layers == 0:
        return Rule(rule.layers, granted_layers=0)
    return None if rule.layers is None else Rule(rule.layers)
