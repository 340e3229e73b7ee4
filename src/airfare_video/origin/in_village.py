"""Answers the requests that the origin upstream has sent on to this one, in a village."""

from aiohttp import web

from airfare_video.errors import Missing
from airfare_video.manifests.title import path_of
from airfare_video.origin import delivery
from airfare_video.origin.asking import Ask
from airfare_video.sources.catalogue import Catalogue
from airfare_video.sources.village import AUDIENCE, Village
from airfare_video.viewers.audience import Audience
from airfare_video.viewers.viewer import Viewer

AS_A_VILLAGE = {AUDIENCE: ""}
"""Asks upstream for a manifest without being sent back here, and without starting a stream."""


class VillagePlayback:
    def __init__(self, catalogue: Catalogue, audience: Audience, cache_bytes: int) -> None:
        self._catalogue = catalogue
        self._audience = audience
        self._village = Village(catalogue.source, cache_bytes)

    async def close(self) -> None:
        await self._village.close()

    async def serve(self, ask: Ask) -> web.StreamResponse:
        if ask.referral is None:
            raise web.HTTPFound(self._catalogue.source.url_of(ask.ref))
        channel, number, asked = ask.referral
        viewer = await self._viewer(ask, channel)
        await viewer.admitted()
        audience = self._audience.watching(viewer.title)
        if number is None:
            return await delivery.send_file(ask, viewer, await self._village.file(ask.part, channel, audience))

        chooser = viewer.chooser
        resumes = ask.resumes and number in chooser.chosen
        if not resumes:
            # There is no middle rendition here, so a player that asks for one gets the best that its grant carries.
            chooser.remember(number, 0 if asked == 0 else viewer.rendition)
        body = await self._village.segment(channel, number, chooser.chosen[number], audience)
        if resumes:
            await body.narrow(ask.part.byte_range)
        return await delivery.send_media(ask, viewer, body, {})

    async def _viewer(self, ask: Ask, channel: str) -> Viewer:
        """Anyone can write a referral, and each title costs the village a stream, so only live channels are taken."""
        for viewer in self._audience.viewers_at(ask.screen):
            if viewer.title.ref == channel:
                return viewer
        if channel == path_of(channel):
            title = await self._catalogue.title(channel, AS_A_VILLAGE)
            if await self._catalogue.is_live(title, AS_A_VILLAGE):
                return self._audience.viewer(ask.screen, title)
        raise Missing("A village serves only live channels.")
