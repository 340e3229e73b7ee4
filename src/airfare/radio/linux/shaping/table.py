"""A small nftables table that is replaced whole when it changes, and put back when someone removes it."""

import logging
from collections.abc import Iterable

from airfare.radio.linux.shaping.programs import ProgramError, lists, run, succeeds, without_table

log = logging.getLogger(__name__)


class SmallTable:
    """Its rules must mention `iifname`, by which it is known not to have been flushed."""

    def __init__(self, name: str) -> None:
        self._name = name
        self._asked: list[str] | None = None
        self._complaint = ""
        self._is_wrong = False

    @property
    def failing(self) -> bool:
        return bool(self._complaint)

    async def check(self) -> None:
        """Has the next `apply` put back a table that has vanished, or try again where it has failed."""
        if self.failing or not await lists(f"table {self._name}", "iifname"):
            self._is_wrong = True

    async def apply(self, contents: Iterable[str]) -> None:
        asked, self._asked = self._asked, list(contents)
        if asked == self._asked and not self._is_wrong:
            return
        self._is_wrong = False
        try:
            await run("nft -f -", [*without_table(self._name), f"table {self._name} {{", *self._asked, "}"])
        except ProgramError as error:
            if not self._complaint:
                log.error("cannot load the table %s: %s", self._name, error)
            self._complaint = str(error)
        else:
            self._complaint = ""

    async def remove(self) -> None:
        await succeeds("nft -f -", without_table(self._name))
