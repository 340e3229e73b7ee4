from tests.radio.linux.conftest import roofs

__all__ = ["roofs"]
