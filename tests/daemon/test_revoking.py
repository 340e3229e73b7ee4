"""A reload that replaces the token ends the connections that were opened with the old one."""

import asyncio
from types import SimpleNamespace

import aiohttp
from aiohttp.test_utils import TestClient, TestServer

from airfare.daemon.api import api_app
from airfare.daemon.config import Tokens
from airfare.daemon.followers import Followers


def test_a_follower_is_cut_off_by_a_reload_only_if_that_revokes_its_token():
    async def story():
        async with TestClient(TestServer(api_app(shell, settings, None))) as client:
            websocket = await client.ws_connect("/v1/grants", headers={"Authorization": "Bearer old"})
            for token in "old", "new":
                settings.tokens = Tokens(token)
                followers.keep_alive()
                heard.append((await websocket.receive()).type is aiohttp.WSMsgType.TEXT)

    heard, followers, settings = [], Followers(None, print), SimpleNamespace(tokens=Tokens("old"))
    relay = SimpleNamespace(is_in_arrears=False)
    shell = SimpleNamespace(followers=followers, follower=followers.connected, patience_s=float, relay=relay)
    asyncio.run(asyncio.wait_for(story(), 60))
    assert heard == [True, False]
