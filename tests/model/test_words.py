from airfare.model.stream import Cause, DeadEnd, Explanation, Grant, GroupStatus, Reply, Result, State, Why
from airfare.model.words import cause_words, explanation_words, reply_words

ACTIVE = Grant("s", (1, 1), State.ACTIVE, 1000, ("a", "b"))
MAX_LOAD = Cause(Why.LIMITED, "a", "b", GroupStatus(36, (("a", "b"), ("b", "c")), 0.94, 0.5))


def test_every_cause_and_every_result_has_words():
    assert len({cause_words(Cause(why)) for why in Why}) == len(Why)
    assert all(reply_words("s", Reply(result)).startswith("s ") for result in Result)


def test_an_explanation_says_where_a_stream_is_limited_and_what_its_next_layer_would_cost():
    words = " ".join(explanation_words(ACTIVE, Explanation(None, 0.3, 3000, 0.1, MAX_LOAD)))
    for part in ("the hop a > b", "a > b, b > c on channel 36 (load 94%", "3000 kbps, would cost 0.6 and add 0.2"):
        assert part in words


def test_a_stream_at_its_cap_is_not_said_to_be_limited_by_the_air():
    assert "cap of 1500 kbps" in explanation_words(ACTIVE, Explanation(1500, 0.3, 3000, 0.1, MAX_LOAD))[-1]


def test_a_destination_with_no_route_is_told_from_a_broken_link():
    assert "relay a has no route to the destination (check its address" in cause_words(Cause(Why.UNREACHABLE, "a"))
    assert "broken or silent at the hop a > b" in cause_words(Cause(Why.UNREACHABLE, "a", "b"))


def test_each_reason_for_having_no_next_hop_has_its_own_sentence():
    sentences = {cause_words(Cause(Why.UNREACHABLE, "a", dead_end=each)) for each in DeadEnd}
    assert len(sentences) == len(DeadEnd) and all(each.startswith("relay a ") for each in sentences)


def test_a_wire_is_not_said_to_be_on_a_channel():
    cause = Cause(Why.FULL, "a", "b", GroupStatus(60194, (("a", "b"),), 0.9, 1))
    assert "a > b on a wire (load" in cause_words(cause)
