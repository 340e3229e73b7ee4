"""Serves live channels to the viewers whom the origin upstream has sent on to this one, in a village.

Every manifest also names the origin upstream, in the way that its format allows, so that a player can go back there
by itself if this origin dies.
"""

from aiohttp import web

from airfare_video.manifests.title import Title, path_of
from airfare_video.origin.asking import Ask
from airfare_video.origin.playback import Playback
from airfare_video.origin.villages import Villages
from airfare_video.sources.renditions import Renditions
from airfare_video.sources.village import Village, VillageRenditions
from airfare_video.viewers.audience import Audience
from airfare_video.viewers.viewer import Viewer


class VillagePlayback(Playback):
    def __init__(self, village: Village, audience: Audience) -> None:
        super().__init__(village.catalogue, audience, Villages({}))
        self._village = village

    async def _title(self, ask: Ask, ref: str) -> Title:
        """The cache serves everyone alike, and is there for live channels, so all else is sent back upstream."""
        if not ask.credentials and ref == path_of(ref):
            title = await super()._title(ask, ref)
            if await self._catalogue.is_live(title, {}):
                return title
        raise web.HTTPFound(self._fallback(ask) + ask.ref)

    async def _viewer_of_file(self, ask: Ask) -> Viewer:
        if viewer := self._viewer_around(ask):
            return viewer
        raise web.HTTPFound(self._fallback(ask) + ask.ref)

    def _renditions(self, ask: Ask, title: Title) -> Renditions:
        return VillageRenditions(self._catalogue, title, {}, self._village)

    def _chooses_for(self, ask: Ask) -> bool:
        return True

    def _highest(self, viewer: Viewer, asked: int) -> int:
        """There is no middle rendition here, so a player that asks for one gets the best that its grant carries."""
        return len(viewer.title.renditions) if asked else 0

    def _fallback(self, ask: Ask) -> str:
        return self._village.url_of("/").removesuffix("/") + ask.prefix
