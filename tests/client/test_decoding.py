"""The library beside a relay of a later release."""

import msgspec
import pytest

from airfare.client.decoding import decode
from airfare.model.following import Bulletin
from airfare.model.status import SessionStatus
from airfare.model.stream import (
    Borrowing,
    Cause,
    DeadEnd,
    Grant,
    Match,
    Reply,
    Result,
    State,
    Stream,
    Why,
    is_operators_stop,
)

GOOD = Grant("good", (1, 1), State.ACTIVE, 500)
OTHER = Grant("other", (1, 2), State.PREEMPTED, 500, cause=Cause(Why.FULL, "a", dead_end=DeadEnd.LOOP))
STREAM = Stream("other", "b", ((500, 50),), 0, match=Match("tcp", borrows=Borrowing.LAST))
ANSWERS = {
    Bulletin: Bulletin({1: GOOD, 2: OTHER}, {3: Result.UNKNOWN}),
    Reply: Reply(Result.REFUSED, OTHER, OTHER.cause),
    list[SessionStatus]: [SessionStatus(STREAM, None, OTHER), SessionStatus(STREAM, None, GOOD)],
}


def from_a_later_relay(shape, value):
    text = msgspec.json.encode(ANSWERS[shape]).replace(f'"{value}"'.encode(), b'"later"')
    return decode(text.replace(b'"match":{', b'"match":{"added":1,'), shape)


@pytest.mark.parametrize("value", ["preempted", "full", "loop", "unknown", "refused", "tcp", "last"])
def test_a_new_value_or_field_changes_nothing_for_the_other_streams(value):
    assert from_a_later_relay(Bulletin, value).grants[1] == GOOD
    assert from_a_later_relay(list[SessionStatus], value)[1].grant == GOOD
    assert from_a_later_relay(Reply, value).grant.version == OTHER.version


def test_a_stream_in_a_new_state_has_no_rate():
    grant = from_a_later_relay(Bulletin, "preempted").grants[2]
    assert (grant.state, grant.kbps, grant.cause) == (State.STALLED, 0, OTHER.cause)


def test_a_new_result_is_no_definite_answer():
    assert from_a_later_relay(Reply, "refused").result is Result.UNAVAILABLE


def test_a_stream_that_ends_for_a_new_cause_was_not_stopped_by_an_operator():
    grant = decode(b'{"stream": "s", "version": [1, 1], "state": "stopped", "cause": {"why": "later"}}', Grant)
    assert grant.state.final and not is_operators_stop(grant)


@pytest.mark.parametrize("text", [b"[]", b'{"result": 1}', b"{}", b"<html>", b'"ok"'])
def test_what_no_relay_would_say_is_still_an_error(text):
    with pytest.raises(msgspec.DecodeError):
        decode(text, Reply)
