"""The nftables table that puts base layers ahead of the others in a radio's own queue.

That queue is beyond our classes, and only a packet's mark has a say there. So while it overflows, upper layers cross
that one hop under background marks, and the next relay gives them back their own.
"""

from collections.abc import Collection, Iterator, Sequence

from airfare.model.marks import DEMOTED_MARKS
from airfare.radio.linux.shaping.classifier import HOOK_PRIORITY, either_header
from airfare.radio.linux.shaping.programs import named
from airfare.radio.linux.shaping.table import SmallTable

TABLE = "inet airfare_demotion"


class Demoter:
    def __init__(self, interfaces: Sequence[str]) -> None:
        self._interfaces = interfaces
        self._table = SmallTable(TABLE)

    @property
    def failing(self) -> bool:
        return self._table.failing

    async def check(self) -> None:
        await self._table.check()

    async def apply(self, congested: Collection[str], border: Sequence[str] = ()) -> None:
        """The border's chains share this table, since release 1.0.0 would leave any other behind after a rollback."""
        await self._table.apply([*self._chains(sorted(congested)), *border])

    async def remove(self) -> None:
        await self._table.remove()

    def _chains(self, congested: Sequence[str]) -> Iterator[str]:
        restored = {demoted: mark for mark, demoted in DEMOTED_MARKS.items()}
        yield from _remarking("prerouting", f"iifname != {named(self._interfaces)}", restored)
        if congested:
            yield from _remarking("postrouting", f"oifname != {named(congested)}", DEMOTED_MARKS)


def _remarking(hook: str, exempt: str, marks: dict[int, int]) -> Iterator[str]:
    """It comes after the classifier, which knows only the layers' own marks."""
    yield f"chain {hook} {{"
    yield f"type filter hook {hook} priority {HOOK_PRIORITY + 1};"
    yield f"{exempt} accept"
    for old, new in marks.items():
        yield from either_header(f"IP dscp {old} IP dscp set {new}")
    yield "}"
