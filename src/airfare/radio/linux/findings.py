"""What `airfare doctor` reports."""

from enum import StrEnum

from msgspec import Struct


class Level(StrEnum):
    OK = "ok"
    WARN = "warn"  # the relay runs, but not as well as it could
    FAIL = "fail"


class Finding(Struct, frozen=True):
    level: Level
    subject: str
    fact: str
    mend: str = ""
