"""The stories that `make mutants` plays. It stops at the first wrong answer, and some mutants take thousands."""

from collections.abc import Iterator
from typing import Any

from verify.explorer import Model
from verify.ledger import Stories
from verify.ledger.forks import Forking
from verify.ledger.outvotings import Outvoting, Overriding
from verify.ledger.outwaitings import Forgetting, Outwaiting
from verify.ledger.revisings import Conflicting, Revising
from verify.ledger.strandings import Stranding


def cases(quick: bool) -> Iterator[Model[Any]]:
    yield from (Stories(range(50), kind) for kind in (Forgetting, Outwaiting))
    yield Stories(range(100), Stranding)
    yield Stories(range(300), Outvoting)
    yield Stories(range(50), Overriding)
    yield Stories(range(300), Forking)
    yield from (Stories(range(1000), kind) for kind in (Conflicting, Revising))
    yield Stories(range(10_000))
