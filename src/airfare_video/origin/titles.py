"""Finds the title that a request is about, the viewer who is watching it, and its bytes."""

from collections.abc import Awaitable, Callable
from contextlib import AbstractAsyncContextManager, suppress
from dataclasses import replace
from functools import partial
from os.path import commonprefix
from typing import NamedTuple

from aiohttp import web
from yarl import URL

from airfare.model.ladder import Ladder
from airfare_video.errors import Missing, VideoError
from airfare_video.manifests import hls, names
from airfare_video.manifests.names import Mark, Role, TrackName
from airfare_video.manifests.title import (
    HEADROOM,
    Part,
    Title,
    Track,
    folders_of,
    path_of,
    rates_from,
    suffix_of,
)
from airfare_video.memory import Memory
from airfare_video.origin import players
from airfare_video.origin.asking import AS_IS, FROM_VILLAGE, IN_TOWN, Ask
from airfare_video.origin.villages import Villages
from airfare_video.sources.catalogue import Catalogue
from airfare_video.sources.folder import Folder
from airfare_video.sources.renditions import Chosen, Renditions
from airfare_video.sources.source import Body
from airfare_video.tasks import Result, in_thread
from airfare_video.viewers.bid import Bid
from airfare_video.viewers.viewer import Viewer

MAX_SEARCHED = 16
"""Of the manifests in one folder, those with the most similar names are searched for a file."""
FILES_TO_MEASURE = 6
"""Of a title that is not known. The first few may be of its sound, or be initialization segments."""


class Watched(NamedTuple):
    title_checksum: int
    ladder: Ladder


class Titles:
    """Those of an origin that reads its source itself. Methods raise VideoError, or a redirect."""

    town = ""
    """In a village, the URL of the town's origin."""

    def __init__(self, catalogue: Catalogue, villages: Villages, memory: Memory) -> None:
        self.catalogue = catalogue
        self._villages = villages
        self._memory = memory
        """It has each screen's ladders by their folders and playlists, since a resuming player reads no manifest."""

    async def answer(self, attempt: Callable[[], Awaitable[Result]]) -> Result:
        return await attempt()

    async def read(self, ask: Ask, ref: str) -> Title:
        return await self.catalogue.title(ref, ask.credentials)

    async def of_manifest(self, ask: Ask) -> Title:
        """For a request for a manifest or a playlist. HLS that is made from DASH has only the main picture."""
        first, *fallback = names.sources_of(ask.ref)
        try:
            title = await self.read(ask, first)
        except Missing:
            if not fallback or ask.is_from_village:  # A village makes its own HLS, so that it caches a channel once.
                raise
            title = await self.read(ask, fallback[0])
        return title if suffix_of(title.ref) == suffix_of(ask.ref) else title.main_picture

    async def send_to_village(self, ask: Ask, title: Title, is_opening: bool = False) -> None:
        """Raises a redirect if the viewer is opening a channel that its village serves, or is watching it there.

        Nobody is moved while playing. HLS players open a title only once. DASH players come back for each refresh:
        browsers with a mark that says where they are watching, and others are known by their stream here.
        """
        query, village = ask.request.query, self._villages.nearest(ask)
        if not village or IN_TOWN in query or not names.is_plain(title.ref) or TrackName.parse(ask.ref):
            return
        if FROM_VILLAGE not in query:
            is_watching = ask.household.find(ask.screen, title.ref) in ask.household.watching
            stays = ask.mark or AS_IS in query or (is_watching and not is_opening)
            if stays or not await self.catalogue.is_live(title, {}):
                return
        raise web.HTTPTemporaryRedirect(URL(village + ask.target, encoded=True), text="")

    def renditions(self, ask: Ask, title: Title) -> Renditions:
        return Renditions(self.catalogue, title, ask.credentials)

    async def check(self, ask: Ask, title: Title) -> None:
        """Raises CannotAdapt if the title is not worth steering."""
        await self.renditions(ask, title).check()

    def viewer(self, ask: Ask, title: Title, mark: Mark | None = None) -> Viewer:
        """`mark` is given if the player is about to get it, and has not used it yet."""
        if audience := self._villages.audience_of(ask):
            ask.household.audience = audience
            return ask.household.viewer(ask.screen, "", title, Bid.of_village)
        mark = mark or ask.mark
        is_endless = mark is not None and mark.role is Role.ENDLESS
        headroom = HEADROOM if is_endless else players.headroom(ask, is_steered=mark is not None)
        player = ask.mark.player if ask.mark else ""
        title = title.main_picture if mark else title
        viewer = ask.household.viewer(ask.screen, player, title, partial(Bid.of_player, headroom=headroom))
        for path in *_playlists(title)[:MAX_SEARCHED], title.folder:
            key = _key(ask, path, is_higher_variant=path in _higher_variants(title))
            self._memory.put(key, Watched(title.checksum, viewer.bid.ladder))
        return viewer

    async def viewer_of_file(self, ask: Ask) -> Viewer:
        """For a request for a segment, or for a playlist of segments. It need not say which title it belongs to."""
        find_manifest = partial(self.catalogue.source.manifests_near, ask.ref)  # It raises for a file of no title.
        if title := await self._marked_title(ask):
            if not ask.ref.startswith(title.folder):
                await in_thread(find_manifest)
            return self.viewer(ask, title)
        around = [each for each in ask.household.viewers_at(ask.screen) if ask.ref.startswith(each.title.folder)]
        if suffix_of(ask.ref) == ".m3u8":  # Each lone playlist is a title of its own.
            around = [each for each in around if _may_play(ask, each.title)]
        if around:
            return await self._measured(ask, await self._nearest(ask, around))
        if title := await self._title_of_variant(ask):
            return self.viewer(ask, title)
        manifests = await in_thread(find_manifest)  # A film has 30,000 files.
        if manifests and (title := await self._title_that_lists(ask, manifests)):
            return self.viewer(ask, title)
        return await self._viewer_without_manifest(ask)

    async def _nearest(self, ask: Ask, viewers: list[Viewer]) -> Viewer:
        """Of several in the file's nearest folder, the one whose title lists it, or else the first."""
        folder = max((each.title.folder for each in viewers), key=len)
        nearest = [each for each in viewers if each.title.folder == folder]
        watching = [each for each in nearest if each in ask.household.watching]
        is_remote = bool(watching) and not isinstance(self.catalogue.source, Folder)
        if len({each.title.ref for each in nearest}) > 1 and (is_remote or not self.catalogue.source.transcodes):
            for viewer in nearest[:MAX_SEARCHED]:
                with suppress(VideoError):
                    if await self._lists(ask, viewer.title, may_ask=not is_remote):
                        return viewer
        return watching[0] if is_remote else nearest[0]

    async def _lists(self, ask: Ask, title: Title, may_ask: bool = True) -> bool:
        """A server is too slow to ask for each segment."""
        if suffix_of(ask.ref) == ".m3u8":
            return _may_play(ask, title)
        if not may_ask:
            return await self.catalogue.is_known_to_list(title, ask.ref)
        title = title if title.renditions else replace(title, sounds=(Track(0, title.ref),))
        return await self.renditions(ask, title).track_of(Part(ask.ref)) is not None

    async def _viewer_without_manifest(self, ask: Ask) -> Viewer:
        """The playlist is a title by itself, or this origin has restarted since the player read its manifest."""
        watched = await self._watched_before_pause(ask)
        known = ask.household.viewers_at(ask.screen)
        if listers := [each for each in known if _may_play(ask, each.title)]:
            return listers[0]
        is_playlist = suffix_of(ask.ref) == ".m3u8"  # A segment may end a pause, but this may open another title.
        if watched and (is_playlist or not any(each.title.renditions for each in known)):
            # All the tracks of that title share one viewer.
            resumed = (each.title for each in known if each.title.checksum == watched.title_checksum)
            title = replace(_title_with(ask.ref, watched.ladder), stands_for=watched.title_checksum)
            return self.viewer(ask, next(resumed, title))
        if is_playlist and not self.catalogue.source.transcodes:
            return await self._viewer_of_lone_playlist(ask)
        earlier = None if known else await ask.household.reservation.ladder_before_restart(not is_playlist)
        if viewers := ask.household.viewers_at(ask.screen):  # Another request may have made one meanwhile.
            return await self._measured(ask, viewers[0])
        if earlier:
            return self.viewer(ask, _title_with(ask.ref, earlier))
        title = Title(ask.ref, (), files_to_measure=FILES_TO_MEASURE)
        kbps = await self._kbps_of_file(ask)
        viewers = ask.household.viewers_at(ask.screen)  # likewise
        return self._with_file_of(kbps, ask, viewers[0].title if viewers else title)

    async def _measured(self, ask: Ask, viewer: Viewer) -> Viewer:
        if not viewer.title.files_to_measure:
            return viewer
        kbps = await self._kbps_of_file(ask)
        return self._with_file_of(kbps, ask, viewer.title)

    async def _kbps_of_file(self, ask: Ask) -> int:
        part = Part(ask.ref, ask.mark.byte_range) if ask.mark and ask.mark.byte_range else ask.part
        return 0 if suffix_of(ask.ref) == ".m3u8" else await self.catalogue.samples.of_file(part, ask.credentials)

    def _with_file_of(self, kbps: int, ask: Ask, title: Title) -> Viewer:
        """A player with no manifest is booked at the highest rate of its first files, since it may have no lower."""
        if title.files_to_measure:
            kbps = max((kbps, *title.assumed_kbps[:1]))
            rates = rates_from(kbps) if kbps else ()
            title = replace(title, assumed_kbps=rates, files_to_measure=title.files_to_measure - 1)
        return self.viewer(ask, title)

    async def _viewer_of_lone_playlist(self, ask: Ask) -> Viewer:
        """One with no segment yet is measured at its next reading, since it has no video to send until then."""
        kbps = (await self.catalogue.samples.of(ask.ref, ask.ref, ask.credentials)).latest_kbps
        known = ask.household.viewers_at(ask.screen)
        same = next((each.title for each in known if path_of(each.title.ref) == path_of(ask.ref)), Title(ask.ref, ()))
        if not kbps:
            return known[0] if known else self.viewer(ask, same)
        kbps = max((kbps, *same.assumed_kbps[:1]))  # A quiet scene does not lower a channel's base layer.
        return self.viewer(ask, replace(same, assumed_kbps=rates_from(kbps)))

    async def _title_of_variant(self, ask: Ask) -> Title | None:
        with suppress(VideoError):  # Its signed URL may have expired.
            if ask.variant_of:
                title = await self.read(ask, self.catalogue.source.canonical(ask.variant_of))
                return title if _may_play(ask, title) else None
        return None

    async def _watched_before_pause(self, ask: Ask) -> Watched | None:
        """Only a live player resumes with a playlist. Whoever begins with a film's has opened that by itself."""
        is_playlist = suffix_of(ask.ref) == ".m3u8"
        paths = [path_of(ask.ref)] if is_playlist else folders_of(ask.ref)
        keys = [_key(ask, path, is_higher_variant=ask.variant_of is not None) for path in paths]
        watched = next(filter(None, (self._memory.get(key, Watched) for key in keys)), None)
        is_film = (
            watched
            and is_playlist
            and not ask.variant_of
            and hls.END in await self.catalogue.read(Part(ask.ref), ask.credentials)
        )
        return None if is_film else watched

    async def _title_that_lists(self, ask: Ask, manifests: list[str]) -> Title | None:
        """If none is found to list a segment, it is the one whose name is most like the segment's."""
        manifests = sorted(manifests, key=lambda ref: -len(commonprefix([ref, ask.ref])))  # noqa: RUF071
        is_playlist = suffix_of(ask.ref) == ".m3u8"
        for ref in manifests[:MAX_SEARCHED] if len(manifests) > 1 or is_playlist else ():
            with suppress(VideoError):
                if await self._lists(ask, title := await self.read(ask, ref)):
                    return title
        return None if is_playlist else await self.read(ask, manifests[0])

    def open_file(self, ask: Ask, title: Title, part: Part) -> AbstractAsyncContextManager[Body]:
        return self.catalogue.source.open(part, ask.credentials)

    def open_picture(
        self, ask: Ask, title: Title, part: Part, header: Part | None, most: int
    ) -> AbstractAsyncContextManager[Chosen]:
        """That segment of the lowest rendition, or a better one up to `most` that may replace it."""
        return self.renditions(ask, title).open(part, header, most)

    async def await_next_cut(self, ask: Ask, title: Title, part: Part, rendition: int) -> Title:
        renditions = self.renditions(ask, title)
        await renditions.await_next_cut(part, rendition)
        return renditions.title

    async def _marked_title(self, ask: Ask) -> Title | None:
        """A film plays on after its manifest's signed URL has expired, so this makes do with the last reading."""
        if ask.mark is None:
            return None
        ref = self.catalogue.source.canonical(ask.mark.title)
        known = ask.household.find(ask.screen, ref, ask.mark.player) or ask.household.find(ask.screen, ref)
        if known is None or ask.mark.role is not Role.PLAY:
            with suppress(VideoError):
                return await self.read(ask, ref)
        return known.title if known else None


def _key(ask: Ask, path: str, is_higher_variant: bool) -> tuple[str | None, ...]:
    place = ask.household.reservation.place
    return place.address, place.relay, ask.screen, f"{path}?{names.VARIANT_OF}" if is_higher_variant else path


def _title_with(ref: str, ladder: Ladder) -> Title:
    return Title(ref, (), assumed_kbps=tuple(max(1, int(kbps / HEADROOM)) for kbps, _ in ladder))


def _playlists(title: Title) -> list[str]:
    playlists = *(track.playlist for track in title.tracks), *title.spare_playlists
    return [path_of(each) for each in playlists if isinstance(each, str)]


def _higher_variants(title: Title) -> set[str]:
    paths = [path_of(each.playlist) for each in title.renditions if isinstance(each.playlist, str)]
    return set(paths[1:]) - set(paths[:1])


def _may_play(ask: Ask, title: Title) -> bool:
    """Whether the title has that playlist, and its player could fall back on the title's base layer."""
    path = path_of(ask.ref)
    is_by_itself = path in _higher_variants(title) and not (ask.variant_of or ask.mark or ask.is_from_village)
    return path in _playlists(title) and not is_by_itself
