"""What the API says of itself agrees with its manual."""

import re
from pathlib import Path

import pytest

from airfare.daemon import api
from airfare.daemon.openapi import document
from airfare.model.following import Bulletin
from airfare.model.stream import Grant, State

MANUAL = Path(__file__).parents[2] / "docs/api.md"


def test_the_openapi_document_has_every_parameter_that_the_manual_shows():
    paths = document(api.ROUTES)["paths"]
    operations = [operation for methods in paths.values() for operation in methods.values()]
    described = {each["name"] for operation in operations for each in operation.get("parameters", ())}
    assert set(re.findall(r"`\?(\w+)=", MANUAL.read_text())) <= described


@pytest.mark.parametrize("path", ["", "/cap", "/terms"])
def test_the_openapi_document_says_that_any_change_can_be_refused(path):
    assert "409" in document(api.ROUTES)["paths"][f"/v1/streams/{{name}}{path}"]["put"]["responses"]


@pytest.mark.parametrize("grants", [{}, {api.ONLY: Grant("news", (1, 1), State.STALLED)}])
@pytest.mark.parametrize("suspicions", [{}, {api.ONLY: 0.25}])
def test_a_stamp_only_adds_a_line_before_an_event_or_a_heartbeat(grants, suspicions):
    bulletin = Bulletin(grants, alive=True, suspicions=suspicions)
    stamp, rest = api._events(bulletin, api.Stamps()).split(b"\n", 1)
    assert stamp.startswith(b"id: ") and rest == api._events(bulletin, None) and rest.endswith(b"\n\n")
