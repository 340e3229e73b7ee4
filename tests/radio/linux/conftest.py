import contextlib

import pytest

from airfare_lab.harness.namespace import Namespace
from tests.radio.linux.namespaces import require


@pytest.fixture
def namespace():
    """Makes namespaces."""
    require()
    with contextlib.ExitStack() as made:
        yield lambda: made.enter_context(contextlib.closing(Namespace()))
