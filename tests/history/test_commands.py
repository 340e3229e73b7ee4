"""`airfare why --at`, `airfare worst` and their routes, on a relay whose history has a fade in it."""

import json
from datetime import datetime

import pytest

from airfare.cli.times import parse_time
from tests.daemon.rooftops import airfare

SUNDAY_NOON = datetime(2027, 1, 10, 12)


@pytest.mark.parametrize(
    ("text", "meant"),
    [
        ("9:30", datetime(2027, 1, 10, 9, 30)),
        ("21:00", datetime(2027, 1, 9, 21)),
        (" Yesterday  08:00", datetime(2027, 1, 9, 8)),
        ("friday 20:30", datetime(2027, 1, 8, 20, 30)),
        ("sun 20:30", datetime(2027, 1, 3, 20, 30)),
        ("2026-12-24 18:00", datetime(2026, 12, 24, 18)),
    ],
)
def test_a_time_means_the_last_that_has_passed(text, meant):
    assert parse_time(text, SUNDAY_NOON) == meant


@pytest.mark.parametrize(("text", "day"), [("11:30", 10), ("9:00", 11), ("sunday 9:00", 17), ("tomorrow 13:00", 11)])
def test_a_meeting_is_booked_for_the_first_time_at_which_it_is_not_over(text, day):
    assert parse_time(text, SUNDAY_NOON, coming_after=datetime(2027, 1, 10, 10)).day == day


@pytest.mark.parametrize("text", ["", "25:00", "someday 20:00", "last night"])
def test_what_is_no_time_is_refused(text):
    with pytest.raises(ValueError):
        parse_time(text, SUNDAY_NOON)


def ask(relay, *words):
    return airfare(*words, "--relay", relay.url)


@pytest.mark.realtime
def test_why_names_the_link_that_limited_a_household_and_the_times_of_its_fade(gateway):
    said = ask(gateway, "why", "10.64.7.2", "--at", "yesterday 21:00").stdout
    assert "the mill received 2 Mbps" in said and "at a share of 2 Mbps, by the link north" in said
    assert "20:50 to 21:10, when it had faded to a mean of 10 Mbps, from at least 40 Mbps" in said
    assert "Neither a full link" in ask(gateway, "why", "10.64.7.2", "--at", "yesterday 20:10").stdout


@pytest.mark.realtime
def test_why_does_not_call_a_time_with_no_record_a_good_one(gateway):
    unrecorded = ask(gateway, "why", "10.64.7.2", "--at", "yesterday 19:00")
    assert unrecorded.returncode == 1 and "Nothing is recorded" in unrecorded.stdout
    assert "has no household 10.64.8.2" in ask(gateway, "why", "10.64.8.2", "--at", "yesterday 21:00").stderr


@pytest.mark.realtime
def test_worst_gives_a_links_fade_and_what_doubling_it_would_have_gained(gateway):
    said = ask(gateway, "worst", "--days", "7").stdout
    assert "full for 20 min, with 5 busy households" in said and "20:50 to 21:10" in said
    assert "up to 50% more while it was full, or 750 MB" in said and "the mill (10.64.7.2/32): for 20 min" in said
    assert json.loads(ask(gateway, "worst", "--json").stdout)["links"][0]["key"] == "north"


@pytest.mark.realtime
@pytest.mark.parametrize("query", ["since=soon", "since=nan", "count=0", "since=1e11", "until=1e99"])
def test_a_bad_query_is_refused_by_its_field(gateway, query):
    status, problem = gateway.call("GET", f"/v1/history/worst?{query}")
    assert (status, problem["field"]) == (400, query.partition("=")[0])


@pytest.mark.realtime
def test_a_plan_takes_its_crowd_from_the_busiest_hour(gateway, tmp_path):
    (tmp_path / "map.csv").write_text("from,to,mbps,type\ng,north,20,cable\ng,south,20,cable\n")
    options = "--gateway", "g", "--out", tmp_path / "plan.html", "--history", gateway.url
    said = " ".join(airfare("plan", tmp_path / "map.csv", *options).stdout.split())
    assert "at 21:00. Viewers: 9; downloads: 1; calls: 0. 100% of them" in said
    assert "g - north" in said and "g - south" not in said
