"""What clients sent and got back, and what was done to the mesh. Times are seconds since the mesh came up."""

import math
import time
from typing import Any, Literal

from msgspec import Struct, field

from .valley import Valley

FINAL = ("preempted", "stopped")
Verb = Literal["start", "cap", "stop", "why", "list", "status"]
Harm = Literal["crash", "pause", "partition", "wrong key", "fade", "failing disk", "noise", "new key"]


class Grant(Struct, frozen=True):
    version: tuple[int, int]
    state: str
    kbps: float
    path: tuple[str, ...]
    cause: Any = None


class Stream(Struct):
    name: str
    home: str
    to: str
    ladder: list[tuple[int, float]]
    priority: int
    weight: float
    asked_at: float

    @property
    def base(self) -> int:
        return self.ladder[0][0]

    @property
    def rank(self) -> tuple[int, float, str]:
        """Less is better."""
        return -self.priority, self.asked_at, self.name

    def utility(self, kbps: float) -> float:
        quality = dict(self.ladder)
        return self.weight * math.log(quality.get(kbps, quality[self.base]) / quality[self.base])


class Exchange(Struct):
    """One HTTP request. Retries share an `errand`. `status` is 0 if nothing came back."""

    errand: int
    relay: str
    verb: Verb
    stream: str | None
    body: Any
    sent: float
    ended: float = math.inf
    status: int = 0
    answer: Any = None

    @property
    def result(self) -> str | None:
        return self.answer.get("result") if isinstance(self.answer, dict) else None

    @property
    def definite(self) -> bool:
        return self.status not in (0, 503)


class Following(Struct):
    """One connection that followed a stream's grants."""

    stream: str
    opened: float
    closed: float = math.inf
    status: int = 0
    grants: list[tuple[float, Grant]] = field(default_factory=list)
    doubts: list[tuple[float, float]] = field(default_factory=list)
    """When the home told of a doubt, and of what age."""
    timed_out: bool = False


class Fault(Struct):
    """`relays` are the victims, one side of a partition, or the ends of a faded link."""

    harm: Harm
    relays: list[str]
    began: float
    ended: float = math.inf
    factor: float = 1
    disk: str = "kept"


class Record(Struct):
    valley: Valley
    streams: dict[str, Stream] = field(default_factory=dict)
    exchanges: list[Exchange] = field(default_factory=list)
    followings: list[Following] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    calms: list[tuple[float, float]] = field(default_factory=list)
    ended: float = 0
    tracebacks: list[str] = field(default_factory=list)
    deaths: list[tuple[float, str]] = field(default_factory=list)
    lags: list[tuple[float, float]] = field(default_factory=list)

    def close(self, now: float) -> None:
        """Ends whatever is still open."""
        self.ended = now
        for item in (*self.exchanges, *self.faults):
            item.ended = min(item.ended, now)
        for following in self.followings:
            following.closed = min(following.closed, now)


class Clock:
    def __init__(self) -> None:
        self._zero = time.monotonic()

    def __call__(self) -> float:
        return time.monotonic() - self._zero
