import contextlib

import pytest

from airfare_lab.harness.namespace import Namespace
from tests.radio.linux.namespaces import require
from tests.radio.linux.roofs import Roofs


@pytest.fixture
def namespace():
    """Makes namespaces."""
    require()
    with contextlib.ExitStack() as made:
        yield lambda: made.enter_context(contextlib.closing(Namespace()))


@pytest.fixture
def roofs(tmp_path):
    require()
    with contextlib.ExitStack() as stack:
        yield Roofs(stack, tmp_path)
