import asyncio
import math

from airfare.daemon.followers import Followers
from airfare.model.following import Bulletin
from airfare.model.stream import KEEPALIVE_S, QUIET_S, Grant, Reply, Result, State


class Ages(dict):
    """The age of each suspicion, by stream."""

    asked = 0

    def suspected(self):
        return self.keys()

    def suspected_s(self, stream):
        self.asked += 1
        return self.get(stream, -math.inf)


def grant(counter, state=State.ACTIVE, stream="news"):
    return Grant(stream, (1, counter), state)


def test_a_subscription_begins_with_its_refresh_and_a_slow_reader_gets_only_the_newest_grant():
    async def story():
        followers = Followers(Ages(), lambda _: None)
        with followers.connected() as mailbox:
            subscription = followers.join(mailbox, 7, "news")
            followers.tell(grant(1))
            followers.keep_alive()
            assert await mailbox.next() == Bulletin(alive=True)
            followers.begin(subscription, Reply(Result.OK, grant(2)))
            followers.tell(grant(3))
            assert await mailbox.next() == Bulletin({7: grant(3)})
            followers.tell(grant(4, State.STOPPED))
            assert "news" not in followers

    asyncio.run(story())


def test_a_subscription_moves_with_a_renamed_stream_and_gets_nothing_of_the_one_that_has_its_old_name():
    async def story():
        followers = Followers(Ages(), lambda _: None)
        with followers.connected() as mailbox:
            subscription = followers.join(mailbox, 7, "news")
            followers.tell(Grant("news", (9, 9), State.ACTIVE, receipt="the other's"))
            followers.begin(subscription, Reply(Result.OK, renamed := grant(2, stream="news+1")))
            followers.tell(Grant("news", (9, 10), State.STOPPED))
            assert (await mailbox.next()).grants == {7: renamed}
            followers.tell(later := grant(3, stream="news+1"))
            assert ((await mailbox.next()).grants, "news" in followers) == ({7: later}, False)

    asyncio.run(story())


def test_a_sign_of_life_tells_of_every_suspicion_and_a_grant_only_of_its_own():
    async def story():
        followers = Followers(Ages(news=0.25, sport=0.5), lambda _: None)
        with followers.connected() as mailbox:
            for id, stream in enumerate(["news", "sport", "film"]):
                followers.begin(followers.join(mailbox, id, stream), Reply(Result.OK, grant(1, stream=stream)))
            assert (await mailbox.next()).suspicions == {0: 0.25, 1: 0.5}
            followers.tell(grant(2))
            assert await mailbox.next() == Bulletin({0: grant(2)}, suspicions={0: 0.25})
        assert followers.count == 0

    asyncio.run(story())


def test_a_heartbeat_among_many_streams_asks_only_about_those_of_its_connection_that_are_suspected():
    async def story():
        followers = Followers(ages := Ages({"7": 0.25, "sport": 0.5}), lambda _: None)
        with followers.connected() as mailbox, followers.connected() as other:
            followers.join(other, 8, "sport")
            for id in range(1000):
                followers.join(mailbox, id, str(id))
            followers.keep_alive()
            assert ((await mailbox.next()).suspicions, ages.asked) == ({7: 0.25}, 1)

    asyncio.run(story())


def test_a_sender_hears_in_time_of_a_suspicion_that_is_withdrawn_late():
    """The home stalls no stream for a suspicion of 0.95 s, so its sender must not stall itself either."""
    withdrawn_at, now = 0.95, 0.0

    async def play():
        nonlocal now
        followers = Followers(ages := Ages(), lambda stream: None)
        with followers.connected() as mailbox:
            followers.join(mailbox, 1, "film")
            now = 0.2
            while True:
                ages["film"] = now if now < withdrawn_at else 0
                wait_s = followers.keep_alive()
                if not (await mailbox.next()).suspicions:
                    break
                now += wait_s
            assert followers.keep_alive() == KEEPALIVE_S
        assert followers.keep_alive() == math.inf

    asyncio.run(play())
    assert withdrawn_at <= now < QUIET_S


def test_only_a_stream_whose_own_lease_is_short_is_given_less_patience():
    async def story():
        followers = Followers(Ages(near=-1.5, far=-0.25, doubted=0.1), lambda _: None)
        with followers.connected() as mailbox:
            for id, name in enumerate(("near", "far", "doubted")):
                followers.join(mailbox, id, name)
            assert followers.keep_alive() == KEEPALIVE_S
            assert await mailbox.next() == Bulletin(alive=True, suspicions={2: 0.1}, less_patience={1: 0.25})

    asyncio.run(story())
