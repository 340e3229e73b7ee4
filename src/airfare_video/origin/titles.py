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
from airfare_video.manifests import hls, names, series
from airfare_video.manifests.names import Mark, Role, TrackName
from airfare_video.manifests.title import (
    HEADROOM,
    Part,
    Title,
    path_of,
    rates_from,
    suffix_of,
)
from airfare_video.memory import Memory
from airfare_video.origin import players
from airfare_video.origin.asking import AS_IS, FROM_VILLAGE, IN_TOWN, Ask
from airfare_video.origin.villages import Villages
from airfare_video.sources.catalogue import Catalogue
from airfare_video.sources.renditions import Chosen, Renditions
from airfare_video.sources.source import SUBTITLES, Body
from airfare_video.tasks import Result, in_thread
from airfare_video.viewers.bid import Bid
from airfare_video.viewers.viewer import Viewer

MAX_SEARCHED = 16
"""Of the manifests in one folder, those with the most similar names are searched for a file."""
MAX_SAVED_SERIES = 64
"""Of one manifest. With more, its segments are not named by numbers, and only their viewer remembers them."""
FILES_TO_MEASURE = 6
"""Of a title that is not known, besides the first of each series. The first few may be of a quiet scene."""
UNKNOWN = "/"
"""The ref of the title that stands for all of a screen's files that no known manifest lists."""


class Watched(NamedTuple):
    title_checksum: int
    ladder: Ladder
    members: series.Members


class Titles:
    """Those of an origin that reads its source itself. Methods raise VideoError, or a redirect."""

    town = ""
    """In a village, the URL of the town's origin."""

    def __init__(self, catalogue: Catalogue, villages: Villages, memory: Memory) -> None:
        self.catalogue = catalogue
        self._villages = villages
        self._memory = memory
        """It has each screen's ladders by their playlists and series, since a resuming player reads no manifest."""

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
        A household that an operator has capped or stopped stays here, since the village knows nothing of that.
        """
        query, village = ask.request.query, self._villages.nearest(ask)
        if not village or IN_TOWN in query or not names.is_plain(title.ref) or TrackName.parse(ask.ref):
            return
        if FROM_VILLAGE not in query:
            is_watching = ask.household.find(ask.screen, title.ref) in ask.household.watching
            stays = ask.mark or AS_IS in query or (is_watching and not is_opening)
            if stays or not await self.catalogue.is_live(title, {}):
                return
            if not await ask.household.reservation.may_be_served_elsewhere():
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
        for ref in [*_playlist_refs(title)[:MAX_SEARCHED], title.ref] if title.renditions else ():
            key = _key(ask, path_of(ref), is_higher_variant=path_of(ref) in _higher_variants(title))
            self._memory.put(key, Watched(title.checksum, viewer.bid.ladder, _naming(title, ref)))
        return viewer

    async def note_files(self, ask: Ask, viewer: Viewer, ref: str) -> None:
        """The viewer's player has been told of the files in that manifest, or playlist of segments."""
        title = viewer.title
        is_hls_title = bool(title.renditions) and suffix_of(ref) != ".mpd"
        if title.ref == UNKNOWN or (is_hls_title and (ask.mark or ref == title.ref)):  # A mark names its title itself.
            return
        with suppress(VideoError):
            self._note(ask, viewer, ref, await self.catalogue.series(ref, ask.credentials))

    def _note(self, ask: Ask, viewer: Viewer, ref: str, listed: series.Listed) -> None:
        earlier = viewer.files.get(path_of(ref), {})
        if ref != path_of(ref) or any(each.shared for each in listed.values()):  # Otherwise its viewers share one copy.
            listed = {name: members.as_read_at(ref, earlier.get(name)) for name, members in listed.items()}
        viewer.note_files(path_of(ref), listed)
        for name, members in listed.items() if len(listed) <= MAX_SAVED_SERIES else ():
            self._memory.put(_key(ask, name), Watched(viewer.title.checksum, viewer.bid.ladder, members))

    async def viewer_of_file(self, ask: Ask) -> Viewer:
        """For a request for a segment, or for a playlist of segments. It need not say which title it belongs to.

        A file is booked with a title only if that lists it. Any other is measured, or else refused.
        """
        find_manifests = partial(self.catalogue.source.manifests_near, ask.ref)  # It raises for a file of no title.
        title = await self._marked_title(ask)
        is_below_a_manifest = title and title.renditions and ask.ref.startswith(title.folder)
        viewer = self.viewer(ask, title) if title and is_below_a_manifest else _known_lister(ask)
        if viewer and ask.ref.startswith(viewer.title.folder):
            return viewer
        manifests = await in_thread(find_manifests)  # A film has 30,000 files.
        if viewer := self.viewer(ask, title) if title else viewer:
            return viewer
        manifests = sorted(manifests, key=lambda ref: -len(commonprefix([ref, ask.ref])))[:MAX_SEARCHED]  # noqa: RUF071
        if suffix_of(ask.ref) == ".m3u8":
            return await self._viewer_of_playlist(ask, manifests)
        return await self._viewer_of_segment(ask, manifests)

    async def _viewer_of_playlist(self, ask: Ask, manifests: list[str]) -> Viewer:
        if title := await self._title_of_variant(ask):
            return self.viewer(ask, title)
        for ref in manifests:
            with suppress(VideoError):
                if _may_play(ask, title := await self.read(ask, ref)):
                    return self.viewer(ask, title)
        if watched := await self._watched_before_pause(ask):
            return self._resumed(ask, watched)
        if self.catalogue.source.transcodes:  # A sample would start several transcodings, so its segments are measured.
            return self.viewer(ask, _unknown_title(ask))
        return await self._viewer_of_lone_playlist(ask, ask.ref)

    async def _viewer_of_segment(self, ask: Ask, manifests: list[str]) -> Viewer:
        """No viewer has been told of it. Its player may have read its manifest before a pause, or before a restart."""
        if not manifests and (watched := self._watched_with_segment(ask)):
            return self._resumed(ask, watched)
        unknown = ask.household.find(ask.screen, UNKNOWN)
        name = series.of_path(path_of(ask.ref))[0] + ask.ref.removeprefix(path_of(ask.ref))
        is_measured = unknown is not None and name in unknown.files
        if not is_measured and (viewer := await self._search(ask, manifests)):
            return viewer
        if unknown and is_measured and not unknown.title.files_to_measure:
            return unknown
        return await self._measured(ask, name)

    async def _search(self, ask: Ask, manifests: list[str]) -> Viewer | None:
        """Asks the source whether a title nearby lists the segment."""
        known = [each.title for each in ask.household.viewers_at(ask.screen) if each.title.renditions]
        nearby = [each.ref for each in known if ask.ref.startswith(each.folder)]
        for ref in dict.fromkeys([*nearby[:MAX_SEARCHED], *manifests]):
            with suppress(VideoError):
                title = next((each for each in known if each.ref == ref), None) or await self.read(ask, ref)
                if found := await self._list_with_segment(ask, title):
                    is_lone = not title.renditions
                    viewer = await self._viewer_of_lone_playlist(ask, ref) if is_lone else self.viewer(ask, title)
                    if viewer.title.ref != UNKNOWN:
                        self._note(ask, viewer, *found)
                        return viewer
        return None

    async def _list_with_segment(self, ask: Ask, title: Title) -> tuple[str, series.Listed] | None:
        for ref in _playlist_refs(title)[:MAX_SEARCHED] or [title.ref]:
            with suppress(VideoError):
                if series.lists(listed := await self.catalogue.series(ref, ask.credentials), ask.ref):
                    return ref, listed
        return None

    def _watched_with_segment(self, ask: Ask) -> Watched | None:
        if ask.mark and (watched := self._memory.get(_key(ask, path_of(ask.mark.title)), Watched)):
            return watched if watched.members.agree_with(ask.mark.title) else None
        for name, number in series.readings(ask.ref):
            watched = self._memory.get(_key(ask, name), Watched)
            if watched and watched.members.include(ask.ref, number):
                return watched
        return None

    def _resumed(self, ask: Ask, watched: Watched) -> Viewer:
        """All the tracks of that title share one viewer. Titles that differ only in their queries have one checksum."""
        known = [each for each in ask.household.viewers_at(ask.screen) if each.title.checksum == watched.title_checksum]
        known = [each for each in known if each.title.stands_for or each.base_kbps == watched.ladder[0][0]]
        if known:
            return next((each for each in known if each in ask.household.watching), known[0])
        return self.viewer(ask, replace(_title_with(ask.ref, watched.ladder), stands_for=watched.title_checksum))

    async def _measured(self, ask: Ask, name: str) -> Viewer:
        """A player with no manifest is booked at the highest rate of its files, since it may have no lower."""
        part = Part(ask.ref, ask.mark.byte_range) if ask.mark and ask.mark.byte_range else ask.part
        kbps = await self.catalogue.samples.of_file(part, ask.credentials)
        if suffix_of(ask.ref) in SUBTITLES and (known := ask.household.viewers_at(ask.screen)):
            return known[0]  # They take next to nothing.
        title = _unknown_title(ask)
        if kbps:
            rates = rates_from(max((kbps, *title.assumed_kbps[:1])))
            title = replace(title, assumed_kbps=rates, files_to_measure=max(0, title.files_to_measure - 1))
        viewer = self.viewer(ask, title)
        if kbps:
            viewer.note_files(name, {})  # Once enough files have been measured, no more of this series are.
        return viewer

    async def _viewer_of_lone_playlist(self, ask: Ask, ref: str) -> Viewer:
        """One with no segment yet is measured at its next reading, since it has no video to send until then."""
        kbps = (await self.catalogue.samples.of(ref, ref, ask.credentials)).latest_kbps
        known = ask.household.viewers_at(ask.screen)
        same = next((each.title for each in known if path_of(each.title.ref) == path_of(ref)), Title(ref, ()))
        if not (kbps := max((kbps, *same.assumed_kbps[:1]))):  # A quiet scene does not lower a channel's base layer.
            return self.viewer(ask, _unknown_title(ask))
        return self.viewer(ask, replace(same, assumed_kbps=rates_from(kbps)))

    async def _title_of_variant(self, ask: Ask) -> Title | None:
        with suppress(VideoError):  # Its signed URL may have expired.
            if ask.variant_of:
                title = await self.read(ask, self.catalogue.source.canonical(ask.variant_of))
                return title if _may_play(ask, title) else None
        return None

    async def _watched_before_pause(self, ask: Ask) -> Watched | None:
        """Only a live player resumes with a playlist. Whoever begins with a film's has opened that by itself."""
        watched = self._memory.get(_key(ask, path_of(ask.ref), is_higher_variant=ask.variant_of is not None), Watched)
        if not (watched and watched.members.agree_with(ask.ref)):
            return None
        if not ask.variant_of and hls.END in await self.catalogue.read(Part(ask.ref), ask.credentials):
            return None
        return watched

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


def _known_lister(ask: Ask) -> Viewer | None:
    """The screen's viewer whose title lists the file. A server may tell titles apart only by their queries."""
    viewers = ask.household.viewers_at(ask.screen)
    if suffix_of(ask.ref) == ".m3u8":
        titles = {each.title.ref for each in viewers if _may_play(ask, each.title)}
    else:
        titles = {each.title.ref for each in viewers if any(series.lists(its, ask.ref) for its in each.files.values())}

    def likeness(viewer: Viewer) -> tuple[int, bool]:
        return series.likeness(viewer.title.ref, ask.ref), viewer in ask.household.watching

    return max((each for each in viewers if each.title.ref in titles), key=likeness, default=None)


def _unknown_title(ask: Ask) -> Title:
    viewer = ask.household.find(ask.screen, UNKNOWN)
    return viewer.title if viewer else Title(UNKNOWN, (), files_to_measure=FILES_TO_MEASURE)


def _key(ask: Ask, path: str, is_higher_variant: bool = False) -> tuple[str | None, ...]:
    place = ask.household.reservation.place
    return place.address, place.relay, ask.screen, f"{path}?{names.VARIANT_OF}" if is_higher_variant else path


def _title_with(ref: str, ladder: Ladder) -> Title:
    return Title(ref, (), assumed_kbps=tuple(max(1, int(kbps / HEADROOM)) for kbps, _ in ladder))


def _playlist_refs(title: Title) -> list[str]:
    playlists = *(track.playlist for track in title.tracks), *title.spare_playlists
    return [each for each in playlists if isinstance(each, str)]


def _naming(title: Title, playlist: str) -> series.Members:
    """The parameters that a playlist has from its title's URL, which may be all that tells it from another's."""
    return series.Members.of([title.ref, playlist], series.ANY_NUMBER)


def _higher_variants(title: Title) -> set[str]:
    paths = [path_of(each.playlist) for each in title.renditions if isinstance(each.playlist, str)]
    return set(paths[1:]) - set(paths[:1])


def _may_play(ask: Ask, title: Title) -> bool:
    """Whether the title has that playlist, and its player could fall back on the title's base layer."""
    path = path_of(ask.ref)
    is_by_itself = path in _higher_variants(title) and not (ask.variant_of or ask.mark or ask.is_from_village)
    refs = (each for each in _playlist_refs(title) if path_of(each) == path)
    return any(_naming(title, each).agree_with(ask.ref) for each in refs) and not is_by_itself
