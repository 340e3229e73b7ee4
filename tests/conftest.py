import gc

import pytest

from airfare.protocol.relay import HAS_STEWARDS

collect_ignore = ["protocol/old_core"] if HAS_STEWARDS else []


def pytest_itemcollected(item: pytest.Item) -> None:
    if bug := item.get_closest_marker("stewards_bug" if HAS_STEWARDS else "old_core_bug"):
        raises = bug.kwargs.get("raises", AssertionError)
        item.add_marker(pytest.mark.xfail(strict=True, raises=raises, reason=bug.args[0]))


def pytest_collection_finish() -> None:
    """Hides pytest's own heap from the collector.

    Going through it takes a quarter of a second, which a test in real time would blame on the code that it runs.
    """
    gc.collect()
    gc.freeze()
