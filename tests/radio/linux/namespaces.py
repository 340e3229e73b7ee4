"""What the tests in network namespaces need of the machine."""

import os

import pytest

from airfare_lab.harness.namespace import what_is_missing


def require(*programs):
    """Skips the test, saying why. CI has no such excuse."""
    if missing := what_is_missing("tc", "nft", *programs):
        (pytest.fail if os.environ.get("CI") and os.geteuid() == 0 else pytest.skip)(missing)
