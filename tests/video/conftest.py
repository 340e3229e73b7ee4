import random
from pathlib import Path

import pytest

from tests.video.titles import write_title


@pytest.fixture(autouse=True)
def patient_senders(monkeypatch):
    """On a busy machine the stand-in for a relay may be late, which must not stall a stream."""
    monkeypatch.setattr("airfare.client.feed.QUIET_S", 600)
    monkeypatch.setattr("airfare_video.viewers.bookings.CHECK_RELAY_S", 60)
    monkeypatch.setattr("airfare_video.viewers.interventions.READ_S", 60)
    for name in "LISTED_S", "TAKING_OVER_S":
        monkeypatch.setattr(f"airfare_video.viewers.booking.{name}", 60)


@pytest.fixture(autouse=True)
def state_folder(tmp_path_factory, monkeypatch):
    monkeypatch.setenv("STATE_DIRECTORY", str(tmp_path_factory.mktemp("state")))


@pytest.fixture
def title(tmp_path: Path) -> Path:
    folder = write_title(tmp_path / "title")
    (folder / "small.m4s").write_bytes(random.Random(1).randbytes(5000))
    (folder / "large.m4s").write_bytes(bytes(5_000_000))
    return folder


@pytest.fixture
def channel(tmp_path: Path) -> Path:
    return write_title(tmp_path / "channel", live=True)
