from functools import partial

import pytest

from airfare.protocol.ports import Survey
from airfare.radio import script


@pytest.fixture
def beacons(monkeypatch):
    """Has the radios say, as a rooftop's does, that they hear only relays that were running a moment ago."""
    monkeypatch.setattr(script, "Survey", partial(Survey, proves_life=True))


@pytest.fixture
def live_beacons(monkeypatch):
    """The same, and that every relay which they hear has just sent a beacon."""

    def survey(links, hears, *more):
        return Survey(links, hears, *more, proves_life=True, beaconing=frozenset(name for name, _ in hears))

    monkeypatch.setattr(script, "Survey", survey)
