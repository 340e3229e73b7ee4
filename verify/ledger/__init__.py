"""Checks the ledger's rules from outside: it plays faults and requests on the product's `Book`, and judges the answers.

Some claims hold in every story. Others hold within the bounds that `Judge.is_exact` and `Judge.knows_names` state.
The timers, the pages and the airtime are left to the simulator's tests. `python -m verify.ledger SEED` prints a story.
"""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Any

from verify.explorer import Model
from verify.ledger.forks import Forking
from verify.ledger.hubs import Hub
from verify.ledger.laggings import Lagging
from verify.ledger.outvotings import Outvoting, Overriding
from verify.ledger.outwaitings import Forgetting, Outwaiting, Reusing
from verify.ledger.overtakings import Overtaking
from verify.ledger.revisings import Conflicting, Outliving, Revising
from verify.ledger.small_cases import SmallCase
from verify.ledger.stories import Story
from verify.ledger.strandings import Stranding


@dataclass(frozen=True)
class Stories:
    """Seeded random stories. Each seed is one state."""

    seeds: range
    kind: type[Story] = Story

    @property
    def name(self) -> str:
        return f"{self.kind.__name__}, seeds {self.seeds.start:,} to {self.seeds.stop - 1:,}"

    def initial(self) -> Iterable[int]:
        return self.seeds

    def moves(self, state: int) -> Iterable[tuple[object, int]]:
        return ()

    def check(self, state: int) -> None:
        self.kind(state).play()


def cases(quick: bool) -> Iterator[Model[Any]]:
    if quick:
        yield from (Stories(range(first, first + 150)) for first in (0, 150))
        yield from (
            Stories(range(50), kind) for kind in (Overtaking, Outvoting, Overriding, Outwaiting, Forking, Reusing)
        )
        yield from (Stories(range(20), Hub), Stories(range(20), Forgetting), Stories(range(50, 100), Stranding))
        yield from (Stories(range(150), kind) for kind in (Revising, Conflicting, Lagging, Outliving))
        return
    yield SmallCase(2, bad=1, requests="cap stop")
    yield SmallCase(2, bad=1, requests="cap cap")
    yield SmallCase(2, bad=1, requests="start again", has_a_stream=False)
    yield SmallCase(2, bad=1, requests="new again", has_a_stream=False)
    yield SmallCase(4, bad=1, requests="stop", keeps_replicas=True)
    yield SmallCase(3, bad=2, requests="stop", keeps_replicas=True)
    yield SmallCase(2, bad=3, requests="stop")
    yield SmallCase(3, bad=1, requests="cap")
    yield SmallCase(1, bad=2, requests="cap stop")
    yield SmallCase(1, bad=1, requests="start again stop", has_a_stream=False)
    yield from (Stories(range(2000), kind) for kind in (Stranding, Overtaking, Outvoting, Overriding, Outwaiting, Hub))
    yield from (Stories(range(2000), kind) for kind in (Forgetting, Forking, Conflicting, Reusing, Outliving))
    yield from (Stories(range(first, first + 2000), Revising) for first in range(0, 8000, 2000))
    yield from (Stories(range(first, first + 2000), Lagging) for first in range(0, 4000, 2000))
    yield from (Stories(range(first, first + 2000)) for first in range(0, 40_000, 2000))
