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

    @property
    def failing(self) -> bool:
        return bool(self._complaint)

    async def apply(self, contents: Iterable[str], *, check: bool) -> None:
        """With `check`, puts back a table that has vanished, and tries again where it has failed."""
        asked, self._asked = self._asked, list(contents)
        if asked == self._asked and not (check and await self._is_wrong()):
            return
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

    async def _is_wrong(self) -> bool:
        return self.failing or not await lists(f"table {self._name}", "iifname")
