"""The titles of a village's origin: the live channels in its cache. It sends every other request to the town."""

import asyncio
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass
from functools import partial

from aiohttp import web
from yarl import URL

from airfare_video.errors import Missing, VideoError
from airfare_video.manifests import names
from airfare_video.manifests.names import TrackName
from airfare_video.manifests.title import Part, Title, folder_of, suffix_of
from airfare_video.memory import Memory
from airfare_video.origin.asking import AS_IS, FROM_VILLAGE, IN_TOWN, Ask
from airfare_video.origin.titles import Titles
from airfare_video.origin.villages import Villages
from airfare_video.sources.renditions import POLL_S, Chosen
from airfare_video.sources.source import Body
from airfare_video.sources.village import IS_CHANNEL, MANIFEST_FRESH_S, Village, held
from airfare_video.tasks import Result
from airfare_video.viewers.household import MAX_SCREENS, Household
from airfare_video.viewers.viewer import Viewer

CHANNELS_A_HOUSEHOLD = 2
"""Each channel takes a share of the village's stream. A household may add the one it watches, and one it has left."""
SPONSORED_S = 25.0
"""The village goes on fetching a channel for 10 s after its last request, and the town keeps its share for 15 s."""
REMEMBERED_S = 120.0
LISTING_S = 4 * MANIFEST_FRESH_S
"""How long a request waits for the village's copy of a manifest to list its segment."""
MAX_REASON_BYTES = 1024


@dataclass
class Channel:
    obstacle: str  # why the town does not steer it, if it does not
    used_at: float
    sponsor: Household | None = None  # The channel counts against this household. All others watch it for free.
    sponsored_at: float = 0.0


class VillageTitles(Titles):
    def __init__(self, village: Village) -> None:
        super().__init__(village.catalogue, Villages({}), Memory())
        self.town = village.url_of("/").removesuffix("/")
        self._village = village
        self._channels: dict[str, Channel] = {}

    async def answer(self, attempt: Callable[[], Awaitable[Result]]) -> Result:
        return await held(attempt)

    async def read(self, ask: Ask, ref: str) -> Title:
        """The cache serves everyone alike, so it has nothing that needs credentials or a query."""
        if ask.credentials or not names.is_plain(ref):
            raise Missing
        now = time.monotonic()
        self._channels = {its: each for its, each in self._channels.items() if now < each.used_at + REMEMBERED_S}
        channel = self._channels.get(ref) or await self._inquire(ask, ref)
        is_watching = ask.household.find(ask.screen, ref) in ask.household.watching
        if not self._sponsor(channel, ask.household) and not is_watching:
            raise self._sent_to_town(ask, for_good=True)
        channel.used_at = now
        return await self.catalogue.title(ref, {})

    async def of_manifest(self, ask: Ask) -> Title:
        """An event that has ended stays here for those who are watching it. Anyone who opens it goes to the town."""
        with suppress(Missing):
            for channel in await self._titles_of(ask):
                if any(track.playlist == ask.ref for track in channel.tracks):
                    return Title(ask.ref, renditions=())
            title = await super().of_manifest(ask)
            is_watching = title.ref == ask.ref and ask.household.find(ask.screen, title.ref) in ask.household.watching
            is_playing = is_watching or ask.mark or AS_IS in ask.request.query or TrackName.parse(ask.ref)
            if is_playing or await self.catalogue.is_live(title, {}):
                return title
        raise self._sent_to_town(ask, for_good=FROM_VILLAGE in ask.request.query)

    async def check(self, ask: Ask, title: Title) -> None:
        if self._channels[title.ref].obstacle:  # It may have passed.
            with suppress(Missing, web.HTTPFound):
                await self._inquire(ask, title.ref)
        if obstacle := self._channels[title.ref].obstacle:
            raise VideoError(obstacle, 501)

    async def viewer_of_file(self, ask: Ask) -> Viewer:
        """Only what a channel lists. With other queries or ranges, one viewer could fill the village's stream."""
        part = Part(ask.ref, ask.mark.byte_range) if ask.mark and ask.mark.byte_range else ask.part
        until = time.monotonic() + LISTING_S
        while (titles := await self._titles_of(ask)) and time.monotonic() < until:
            for title in titles:
                renditions = self.renditions(ask, title)
                parts = {part, Part(ask.ref)} if suffix_of(ask.ref) != ".m3u8" else set()
                if not parts or any([await renditions.track_of(each) is not None for each in parts]):
                    return self.viewer(ask, title)
            await asyncio.sleep(POLL_S)
        raise self._sent_to_town(ask)

    async def note_files(self, ask: Ask, viewer: Viewer, ref: str) -> None:
        """Its cache has every channel's lists."""

    @asynccontextmanager
    async def open_file(self, ask: Ask, title: Title, part: Part) -> AsyncIterator[Body]:
        renditions = self.renditions(ask, title)
        listed = part if await renditions.track_of(part) is not None else Part(part.ref)
        if (track := await renditions.track_of(listed)) is None:
            raise self._sent_to_town(ask)
        # Of a steered channel, the higher renditions' own files would be further copies beside the better one.
        is_further_copy = track < len(title.renditions) and not self._channels[title.ref].obstacle
        cost = title.renditions[track].kbps / title.renditions[0].kbps if is_further_copy else 1
        body = await held(partial(self._village.file, title, track, listed, ask.household.rewinding, cost))
        if span := listed.span:
            body.headers = {"Content-Range": f"bytes {span.start}-{span.stop - 1}/*"}
        else:
            await body.narrow(part.byte_range)
        yield body

    @asynccontextmanager
    async def open_picture(
        self, ask: Ask, title: Title, part: Part, header: Part | None, most: int
    ) -> AsyncIterator[Chosen]:
        yield Chosen(*await held(partial(self._village.picture, title, part, most, ask.household.rewinding)))

    async def await_next_cut(self, ask: Ask, title: Title, part: Part, rendition: int) -> Title:
        return title  # The town does that, before it sends the better copy.

    async def _titles_of(self, ask: Ask) -> list[Title]:
        """The channels that a file may belong to."""
        refs = [ask.mark.title] if ask.mark else [each.title.ref for each in ask.household.viewers_at(ask.screen)]
        titles = []
        for ref in dict.fromkeys(refs):
            with suppress(Missing, web.HTTPFound):  # That channel has gone, or now comes from the town.
                if ask.mark or ask.ref.startswith(folder_of(ref)):
                    titles.append(await self.read(ask, ref))
        return titles

    async def _inquire(self, ask: Ask, ref: str) -> Channel:
        """Raises Missing unless it is a live channel. A film's playlist could take megabytes of the shared stream."""
        if not ask.household.inquiries.spend(1):
            raise self._sent_to_town(ask, for_good=True)
        async with self._village.open(Part(f"{ref}?{IS_CHANNEL}"), {}) as body:
            obstacle = (await body.whole(MAX_REASON_BYTES)).decode(errors="replace")
        channel = self._channels.setdefault(ref, Channel(obstacle, time.monotonic()))
        channel.obstacle = obstacle
        return channel

    def _sponsor(self, channel: Channel, household: Household) -> bool:
        """Whether the village takes that channel for this household, or for a neighbour."""
        now = time.monotonic()
        sponsored = [each for each in self._channels.values() if each.sponsor and now < each.sponsored_at + SPONSORED_S]
        own = sum(each.sponsor is household for each in sponsored)
        if any(each is channel for each in sponsored):
            if channel.sponsor is not household:
                return True
        elif len(sponsored) >= MAX_SCREENS or own >= CHANNELS_A_HOUSEHOLD:
            return False  # The town takes each channel for one of the village's screens.
        channel.sponsor, channel.sponsored_at = household, now
        return True

    def _sent_to_town(self, ask: Ask, for_good: bool = False) -> web.HTTPFound:
        """`for_good` is for a request that the town would otherwise send back."""
        target = names.with_query(ask.target, IN_TOWN) if for_good else ask.target
        return web.HTTPFound(URL(self.town + target, encoded=True))
