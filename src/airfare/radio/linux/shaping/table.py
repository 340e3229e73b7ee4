"""Keeps an nftables table true to its description, and puts it back when someone removes it."""

import logging

from airfare.radio.linux.shaping.programs import ProgramError, lists, run, succeeds, without_table
from airfare.radio.linux.shaping.ruleset import MESH, Ruleset, changes

log = logging.getLogger(__name__)


class Table:
    """Its rules must mention the set of mesh interfaces, by which it is known not to have been flushed."""

    def __init__(self, name: str) -> None:
        self._name = name
        self._asked: Ruleset | None = None
        self._complaint = ""
        self._is_wrong = False

    @property
    def failing(self) -> bool:
        return bool(self._complaint)

    async def check(self) -> None:
        """Has the next `apply` put back a table that has vanished, or try again where it has failed."""
        if self.failing or not await lists(f"table {self._name}", MESH):
            self._is_wrong = True

    async def apply(self, wanted: Ruleset) -> None:
        asked, self._asked = self._asked, wanted
        is_wrong, self._is_wrong = self._is_wrong, False
        if asked == wanted and not is_wrong:
            return
        can_be_edited = asked is not None and not (is_wrong or self.failing)
        if asked and can_be_edited and await succeeds("nft -f -", changes(self._name, asked, wanted)):
            return
        try:
            await run("nft -f -", [*without_table(self._name), *changes(self._name, Ruleset(), wanted)])
        except ProgramError as error:
            if not self._complaint:
                log.error("cannot load the table %s: %s", self._name, error)
            self._complaint = str(error)
        else:
            self._complaint = ""

    async def remove(self) -> None:
        await succeeds("nft -f -", without_table(self._name))
