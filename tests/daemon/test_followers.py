import asyncio

from airfare.daemon.followers import Followers
from airfare.model.following import Bulletin
from airfare.model.stream import Grant, Reply, Result, State


def grant(counter, state=State.ACTIVE, stream="news"):
    return Grant(stream, (1, counter), state)


def test_a_subscription_begins_with_its_refresh_and_a_slow_reader_gets_only_the_newest_grant():
    async def story():
        followers = Followers(lambda _: 0, lambda _: None)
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


def test_a_sign_of_life_tells_of_every_suspicion_and_a_grant_only_of_its_own():
    async def story():
        followers = Followers({"news": 0.25, "sport": 0.5, "film": 0}.get, lambda _: None)
        with followers.connected() as mailbox:
            for id, stream in enumerate(["news", "sport", "film"]):
                followers.begin(followers.join(mailbox, id, stream), Reply(Result.OK, grant(1, stream=stream)))
            assert (await mailbox.next()).suspicions == {0: 0.25, 1: 0.5}
            followers.tell(grant(2))
            assert await mailbox.next() == Bulletin({0: grant(2)}, suspicions={0: 0.25})
        assert followers.count == 0

    asyncio.run(story())
