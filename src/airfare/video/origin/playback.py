"""Answers a player's requests for manifests and segments."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import AbstractAsyncContextManager, asynccontextmanager
from dataclasses import replace
from functools import partial
from urllib.parse import urljoin, urlsplit

from aiohttp import web
from yarl import URL

from airfare.video.errors import Missing
from airfare.video.manifests import dash, hls, names
from airfare.video.manifests.names import AutoSegmentName, TrackName
from airfare.video.manifests.title import Part, Playlist, Segment, Title, path_of, suffix_of
from airfare.video.origin import delivery
from airfare.video.origin.asking import Ask
from airfare.video.origin.villages import Villages
from airfare.video.sources.catalogue import Catalogue
from airfare.video.sources.source import MANIFEST_TYPES, Body
from airfare.video.sources.village import AUDIENCE, RENDITION, Referral
from airfare.video.viewers.audience import Audience
from airfare.video.viewers.viewer import Viewer


class Playback:
    def __init__(self, catalogue: Catalogue, audience: Audience, villages: Villages) -> None:
        self._catalogue = catalogue
        self._source = catalogue.source
        self._audience = audience
        self._villages = villages

    async def serve(self, ask: Ask) -> web.StreamResponse:
        if track := TrackName.parse(ask.ref):
            return await self._track_playlist(ask, track)
        if segment := AutoSegmentName.parse(ask.ref):
            return await self._auto_segment(ask, segment)
        if suffix_of(ask.ref) in MANIFEST_TYPES:
            return await self._manifest(ask)
        return await self._file(ask)

    async def _title(self, ask: Ask) -> Title:
        """The one that a manifest's URL names, in any of its forms."""
        ref = names.without_auto(ask.ref)
        try:
            return await self._catalogue.title(ref, ask.credentials)
        except Missing:
            if suffix_of(ref) != ".m3u8":
                raise
        return await self._catalogue.title(names.with_suffix(ref, ".mpd"), ask.credentials)

    async def village_for(self, ask: Ask, title: Title) -> str | None:
        """The URL of the village that is to serve this viewer, if any. A title with a query may be a private one."""
        village = self._villages.nearest(ask)
        public = title.ref == path_of(title.ref)
        return village if village and public and await self._catalogue.is_live(title, {}) else None

    async def _manifest(self, ask: Ask) -> web.StreamResponse:
        title = await self._title(ask)
        viewer = self._viewer(ask, title) if title.renditions else await self._viewer_of_file(ask)
        if title.ref == ask.ref:
            text = await self._edited(ask, title, viewer)
        else:
            text = await self._multivariant(ask, title)
        # A viewer in a village gets its stream there, and a village asks for its own with its first segment.
        if not await self.village_for(ask, viewer.title) and AUDIENCE not in ask.request.headers:
            viewer.reads_manifest()
        return await delivery.send_manifest(ask, viewer, text)

    async def _edited(self, ask: Ask, title: Title, viewer: Viewer) -> bytes:
        """The source's own manifest, with every URL leading back to this origin."""

        def relink(url: str) -> str:
            relative = not urlsplit(url).scheme and not url.startswith("/")
            return url if relative else ask.prefix + self._catalogue.locate(urljoin(self._source.url_of(ask.ref), url))

        text = await self._catalogue.read(Part(title.ref), ask.credentials)
        if suffix_of(title.ref) == ".m3u8":
            return await asyncio.to_thread(hls.edit, text, relink)
        return await asyncio.to_thread(dash.edit, text, relink, title.media_kbps[viewer.rendition])

    async def _multivariant(self, ask: Ask, title: Title) -> bytes:
        if not title.renditions:
            raise Missing("That playlist has only one rendition, so there is nothing to choose from.")
        await self._catalogue.playlist(title.renditions[0], ask.credentials)  # It raises if there can be none.
        link = partial(_link, ask)
        tracks = [(link(TrackName(title.ref, index).ref), track) for index, track in enumerate(title.tracks)]
        renditions, sounds = dict(tracks[: len(title.renditions)]), dict(tracks[len(title.renditions) :])
        if names.is_auto(ask.ref):
            renditions = {link(TrackName(title.ref, None).ref): title.renditions[-1]}
        return hls.write_multivariant(renditions, sounds)

    async def _track_playlist(self, ask: Ask, name: TrackName) -> web.StreamResponse:
        title = await self._catalogue.title(name.manifest, ask.credentials)
        playlist = await self._playlist(ask, title, name.track or 0)
        if name.track is None:
            playlist = _left_to_the_origin(title, playlist)
        text = await asyncio.to_thread(hls.write_playlist, playlist, partial(_link, ask))
        return await delivery.send_manifest(ask, self._viewer(ask, title), text)

    async def _file(self, ask: Ask) -> web.StreamResponse:
        viewer = await self._viewer_of_file(ask)
        if village := await self.village_for(ask, viewer.title):
            raise refer(ask, village, await self._referral(ask, viewer.title.ref))
        async with self._source.open(ask.part, ask.credentials) as body:
            return await delivery.send_file(ask, viewer, body)

    async def _auto_segment(self, ask: Ask, name: AutoSegmentName) -> web.StreamResponse:
        title = await self._catalogue.title(name.manifest, ask.credentials)
        if not (await self._playlist(ask, title, 0)).segment(name.number):
            raise Missing
        viewer = self._viewer(ask, title)
        if village := await self.village_for(ask, title):
            raise refer(ask, village, Referral(title.ref, name.number))
        await viewer.admitted()

        if (most := ask.request.headers.get(RENDITION, "")).isdecimal():  # A village must know what it is given.
            async with self._best_segment(ask, title, name.number, min(int(most), viewer.rendition)) as (chosen, body):
                return await delivery.send_media(ask, viewer, body, {RENDITION: str(chosen)})

        # ffmpeg asks for a segment while it is still reading the one before. It is given the headers at once, and
        # the rendition is chosen only when that one has gone, from the grant as it is then.
        async with delivery.Answer(ask, viewer, None, {}) as answer, viewer.turn:
            await viewer.flowing()
            async with self._best_segment(ask, title, name.number, viewer.choose_rendition()) as (_, body):
                await answer.pour(body)
        return answer.response

    @asynccontextmanager
    async def _best_segment(self, ask: Ask, title: Title, number: int, most: int) -> AsyncIterator[tuple[int, Body]]:
        """In that rendition if a player that was set up for the lowest can play it, and otherwise in the lowest."""
        lowest, best = await self._playlist(ask, title, 0), await self._playlist(ask, title, most)
        if most > 0 and best.segment(number):
            async with self._open(ask, best, number) as body:
                if await self._catalogue.can_replace(body, best, lowest, ask.credentials):
                    yield most, body
                    return
        async with self._open(ask, lowest, number) as body:
            yield 0, body

    async def _referral(self, ask: Ask, manifest: str) -> Referral:
        """Says which segment of which rendition is asked for, if the village may answer with another rendition's."""
        title = await self._catalogue.title(manifest, ask.credentials)
        lowest = await self._playlist(ask, title, 0)
        for rendition in range(len(title.renditions)):
            playlist = await self._playlist(ask, title, rendition)
            number = playlist.number_of(Part(ask.ref))
            if number is not None and lowest.segment(number):
                async with self._open(ask, lowest, number) as body:
                    if await self._catalogue.can_replace(body, lowest, playlist, ask.credentials):
                        return Referral(manifest, number, rendition)
        return Referral(manifest)

    def _open(self, ask: Ask, playlist: Playlist, number: int) -> AbstractAsyncContextManager[Body]:
        segment = playlist.segment(number)
        if segment is None:
            raise Missing
        return self._source.open(segment.part, ask.credentials)

    async def _playlist(self, ask: Ask, title: Title, track: int) -> Playlist:
        if track >= len(title.tracks):
            raise Missing
        return await self._catalogue.playlist(title.tracks[track], ask.credentials)

    def _viewer(self, ask: Ask, title: Title) -> Viewer:
        viewer = self._audience.viewer(ask.screen, title)
        viewer.village_audience = self._villages.audience_of(ask) or viewer.village_audience
        return viewer

    async def _viewer_of_file(self, ask: Ask) -> Viewer:
        """A segment's URL does not name its title. It is most likely the one that this screen opened last."""
        if ask.referral:
            return self._viewer(ask, await self._catalogue.title(ask.referral.title, ask.credentials))
        viewers = self._audience.viewers_at(ask.screen)
        if around := [viewer for viewer in viewers if ask.ref.startswith(viewer.title.folder)]:
            return max(around, key=lambda viewer: len(viewer.title.folder))
        if manifest := self._source.manifest_of(ask.ref):
            return self._viewer(ask, await self._catalogue.title(manifest, ask.credentials))
        # With no title known, as when this origin has restarted in the middle of a film, a usual ladder serves.
        return viewers[0] if viewers else self._viewer(ask, Title(ask.ref, renditions=()))


def refer(ask: Ask, village: str, referral: Referral) -> web.HTTPTemporaryRedirect:
    """Sends the request on to a village as it was made, with the referral added."""
    url = URL(village + referral.added_to(ask.request.raw_path), encoded=True)
    return web.HTTPTemporaryRedirect(url, text="")


def _link(ask: Ask, ref: str) -> str:
    """A URL for a ref, in the answer to a request. It is relative where it can be, to work behind any proxy."""
    folder = path_of(ask.ref).rpartition("/")[0] + "/"
    relative = ref.removeprefix(folder)
    return relative if ref.startswith(folder) and ":" not in path_of(relative) else ask.prefix + ref


def _left_to_the_origin(title: Title, lowest: Playlist) -> Playlist:
    suffix = ".m4s" if lowest.init else ".ts"
    segments = (
        Segment(Part(AutoSegmentName(title.ref, number, suffix).ref), segment.duration_s)
        for number, segment in enumerate(lowest.segments, lowest.first_number)
    )
    return replace(lowest, segments=tuple(segments))
