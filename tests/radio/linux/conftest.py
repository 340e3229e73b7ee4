import contextlib

import pytest

from tests.radio.linux.namespaces import Namespace, require


@pytest.fixture
def namespace():
    """Makes namespaces."""
    require()
    with contextlib.ExitStack() as made:
        yield lambda: made.enter_context(contextlib.closing(Namespace()))
