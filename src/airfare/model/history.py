"""A gate's history, as the API shows it. Rates count payload, and times are Unix times."""

from collections.abc import Callable
from enum import StrEnum
from itertools import takewhile

from msgspec import Struct

OWN_RADIO = "its own radio"  # in place of the name of a link that held a household back


class Kind(StrEnum):
    LINK = "link"
    HOUSEHOLD = "household"


class Use(Struct, frozen=True, omit_defaults=True):
    """Of one link or household, in one direction. Each rate is a mean."""

    kbps: float = 0
    limit_kbps: float | None = None  # a link's capacity or a household's plan, over the time in which it had one
    congested_s: float = 0  # for which a link was full, or a full link held a household back
    congested_kbps: float | None = None  # what the link could carry in that time, or the household's share
    limited_by: str | None = None  # the link that held a household back for longest
    at_plan_s: float = 0  # for which a household used all of its plan
    households: float = 0  # that were busy behind a link while it was full
    gain_kbps: float = 0  # how much more a link would have carried with twice its capacity, at most


class Period(Struct, frozen=True, omit_defaults=True):
    at: int  # when it began
    seconds: float  # of it that were recorded
    down: Use  # toward the households
    up: Use
    round_trip_ms: float | None = None  # of the gate's probes
    loss: float | None = None  # the share of those that got no answer

    @property
    def worse(self) -> Use:
        """The direction that was congested for longer."""
        return self.up if self.up.congested_s > self.down.congested_s else self.down


class Series(Struct, frozen=True):
    name: str
    span_s: int  # the length of each period: a minute, an hour or a day
    periods: list[Period]  # in order. Those in which no gate ran are missing

    def period_at(self, at: float) -> Period | None:
        return next((each for each in self.periods if each.at <= at < each.at + self.span_s), None)

    def spell_around(self, period: Period, lasts: Callable[[Period], bool]) -> list[Period]:
        """Returns the unbroken run of periods around this one, of which `lasts` is true."""
        by_time = {each.at: each for each in self.periods if lasts(each)}

        def run(step_s: int) -> list[Period]:
            times = range(period.at + step_s, period.at + step_s * len(self.periods), step_s)
            return [by_time[at] for at in takewhile(by_time.__contains__, times)]

        return [*reversed(run(-self.span_s)), period, *run(self.span_s)]


class Sufferer(Struct, frozen=True):
    key: str  # a link's name, or a household's first prefix
    name: str
    total: Period
    worst_at: int  # when its worst period began


class Worst(Struct, frozen=True):
    """The links and households that were congested for longest. A link's time counts once for each household."""

    span_s: int  # the length of the periods from which it was added up
    seconds: float  # that were recorded
    links: list[Sufferer]
    households: list[Sufferer]


class Activities(Struct, frozen=True):
    """How many households did each thing at a time, on average."""

    viewers: float  # with all others that fetch in pieces
    downloads: float
    calls: float


class BusiestHour(Struct, frozen=True):
    at: int
    links: dict[str, Activities]  # of the households that are directly on each
