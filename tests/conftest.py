import gc
import os

collect_ignore = ["protocol/old_core"] if os.environ.get("AIRFARE_CORE") == "stewards" else []


def pytest_collection_finish() -> None:
    """Hides pytest's own heap from the collector.

    Going through it takes a quarter of a second, which a test in real time would blame on the code that it runs.
    """
    gc.collect()
    gc.freeze()
