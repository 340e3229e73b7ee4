from airfare.client.follower import Follower
from airfare.model.stream import Grant, Refresh, Reply, Result, State


def grant(counter, state=State.ACTIVE):
    return Grant("s", (1, counter), state, 500 if state is State.ACTIVE else 0)


def following(counter=1):
    follower = Follower("s")
    assert follower.apply(grant(counter)) == grant(counter)
    return follower


def test_older_and_repeated_versions_are_dropped():
    follower = following(5)
    assert follower.apply(grant(4)) is None
    assert follower.apply(grant(5)) is None
    assert follower.apply(Grant("s", (2, 0), State.STALLED))


def test_a_final_state_stays_final():
    follower = following()
    assert follower.apply(grant(2, State.STOPPED))
    assert (follower.apply(grant(3)), follower.lose(), follower.refresh()) == (None, None, None)


def test_a_follower_stalls_itself_once_under_its_last_version():
    follower = following(3)
    stall = follower.lose()
    assert (stall.state, stall.version, stall.kbps) == (State.STALLED, (1, 3), 0)
    assert follower.lose() is None


def test_the_rate_of_a_stalled_streams_try_ends_with_its_home_too():
    follower = following()
    assert follower.apply(Grant("s", (1, 2), State.STALLED, 500)).kbps == 500
    assert follower.lose().kbps == 0
    assert follower.apply(Grant("s", (1, 3), State.STALLED, 500)) is None


def test_a_grant_that_waited_in_a_buffer_does_not_start_it_again():
    follower = following()
    follower.lose()
    assert follower.apply(grant(2)) is None
    assert (follower.refresh(), follower.refresh()) == (Refresh("s", (1, 1)), None)
    assert follower.refreshed(Reply(Result.OK, grant(3))) == grant(3)
    assert follower.refresh() is None


def test_a_grant_that_overtakes_the_answer_to_a_refresh_is_not_lost():
    follower = following()
    follower.lose()
    follower.refresh()
    follower.apply(grant(3))
    assert follower.refreshed(Reply(Result.OK, grant(2, State.STALLED))) == grant(3)


def test_an_answer_from_before_a_second_silence_does_not_count():
    follower = following()
    follower.lose()
    follower.refresh()
    follower.lose()
    assert follower.refreshed(Reply(Result.OK, grant(2))) is None
    assert follower.refresh()


def test_a_follower_asks_again_after_unavailable_and_hears_of_its_end_meanwhile():
    follower = following()
    follower.lose()
    follower.refresh()
    assert follower.refreshed(Reply(Result.UNAVAILABLE)) is None
    assert follower.refresh()
    assert follower.apply(grant(2, State.STOPPED))
