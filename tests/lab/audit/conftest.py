import pytest

from tests.lab.audit.story import Story


@pytest.fixture
def story() -> Story:
    return Story()
