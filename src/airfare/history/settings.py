"""The `history` table of a relay's configuration."""

from pathlib import Path
from typing import Annotated

from msgspec import Meta, Struct

MINUTE, HOUR, DAY = SPANS = 60, 3600, 86_400
FILE = "history.db"

Days = Annotated[float, Meta(ge=0, le=3660)]


class HistorySettings(Struct, frozen=True, forbid_unknown_fields=True):
    days: Days = 365  # for which anything is kept. With 0, nothing is written
    minute_days: Days = 7  # for which each minute is kept
    dir: Path | None = None  # in place of the relay's `data_dir`

    def kept_s(self, span_s: int) -> float:
        return DAY * (min(self.minute_days, self.days) if span_s == MINUTE else self.days)
