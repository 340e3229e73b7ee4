"""Answers requests for manifests and playlists, and decides whether a player is steered.

A steered player is given one track, whose segments carry a mark (see `names`). Every other player gets the source's
own manifest, with its URLs leading back to the origin. The decision is made when the title is opened, and lives on
in the URLs that the player was given, so neither a restart nor a change in the channel can alter it in mid-play.
"""

from contextlib import suppress
from functools import partial
from urllib.parse import urljoin

from aiohttp import web
from yarl import URL

from airfare_video.errors import BadManifest, CannotAdapt, Missing, VideoError
from airfare_video.manifests import dash, hls, names
from airfare_video.manifests.names import Mark, Role, TrackName
from airfare_video.manifests.title import Part, Playlist, Title, Track, path_of, suffix_of
from airfare_video.origin import players, playlists
from airfare_video.origin.asking import AS_IS, FROM_VILLAGE, Ask
from airfare_video.origin.keys import Keys
from airfare_video.origin.titles import Titles
from airfare_video.sources.folder import Folder
from airfare_video.tasks import in_thread
from airfare_video.viewers.viewer import Viewer


class Manifests:
    def __init__(self, titles: Titles, keys: Keys) -> None:
        self._titles, self._keys = titles, keys
        self._catalogue = titles.catalogue

    async def write(self, ask: Ask) -> tuple[Viewer, bytes]:
        title = await self._titles.of_manifest(ask)
        if name := TrackName.parse(ask.ref):
            playlist = await self._titles.renditions(ask, title).playlist(name.track or 0)
            viewer = self._titles.viewer(ask, title)
            text = await playlists.write(ask, viewer, playlist, name.track is None, bool(self._titles.town))
            await self._titles.note_files(ask, viewer, title.ref)
            return viewer, text
        if not title.renditions and not names.is_auto(ask.ref):
            viewer = await self._titles.viewer_of_file(ask)
            text = await self._media_playlist(ask, viewer)
        else:
            is_dash = suffix_of(ask.ref) == ".mpd"
            text, mark, obstacle = await (self._dash(ask, title) if is_dash else self._multivariant(ask, title))
            viewer = self._titles.viewer(ask, title, mark)
            viewer.obstacle = obstacle or (viewer.obstacle if viewer.player else "")
        await self._titles.note_files(ask, viewer, title.ref)
        if not ask.is_from_village:  # A village asks for its stream with its first segment.
            ask.household.open(viewer)
        return viewer, text

    async def obstacle(self, ask: Ask, title: Title) -> str:
        """Why the origin would not steer the title, or nothing."""
        try:
            await self._titles.check(ask, title)
        except VideoError as error:
            return str(error)
        return ""

    async def _multivariant(self, ask: Ask, title: Title) -> tuple[bytes, Mark | None, str]:
        """The playlist, the player's mark if it is steered, and why not if it should have been."""
        if players.is_playbin(ask) and "Cache-Control" in ask.request.headers:
            # It reloads this playlist after an outage. If that succeeds, its tracks never see another live segment.
            raise web.HTTPServiceUnavailable(text="The playlist has not changed.")
        await self._titles.send_to_village(ask, title, is_opening=True)
        is_auto, is_made = names.is_auto(ask.ref), suffix_of(title.ref) == ".mpd"
        if is_auto:
            await self._titles.check(ask, title)
        is_wanted = is_auto or (self._wants_steering(ask) and (is_made or len(title.renditions) > 1))
        obstacle = await self.obstacle(ask, title) if is_wanted and not is_auto else ""
        # GStreamer stops within seconds on several renditions in MP4, so it is better off with the lowest alone.
        is_steered = is_wanted and (not obstacle or (is_made and players.is_one_of(ask, "GStreamer")))
        lowest = await self._titles.renditions(ask, title).playlist(0) if is_made else None
        if is_made and title.sounds:
            await self._titles.renditions(ask, title).playlist(len(title.renditions))  # HLS may be unable to carry it.
        is_endless = lowest and lowest.live and lowest.init and players.wants_endless_files(ask)
        role = Role.ENDLESS if is_endless else Role.PLAY
        mark = Mark(role, ask.household.name_a_player(), title.ref) if is_steered else None

        def link(track: int | None) -> str:
            ref = TrackName(title.ref, track).ref
            if mark and lowest and is_endless:
                ref = playlists.with_start(ask, ref, lowest)
            return names.relative(mark.on(ref) if mark else ref, ask.ref)

        text = hls.write_multivariant(title, link) if is_made else await self._own_playlist(ask, mark, title.ref)
        if mark:
            its_own = title.renditions[0].playlist  # It stays good after the title's own signed URL has expired.
            own_url = isinstance(its_own, str) and names.relative(mark._replace(role=Role.AUTO).on(its_own), ask.ref)
            text = hls.with_one_variant(text, own_url or link(None), not is_auto and await self._has_text(ask, title))
        elif not (is_made or ask.is_from_village):
            relink = partial(hls.with_higher_variants, text, partial(names.as_variant, title=title.ref))
            text = await self._catalogue.memo.result((text, names.as_variant, title.ref), len(text), relink)
        if self._titles.town and not players.is_one_of(ask, *players.POOR_ADAPTERS):  # They would fetch from both.
            text = hls.with_backup(text, self._titles.town + ask.prefix + ask.ref)
        return text, mark, obstacle

    async def _has_text(self, ask: Ask, title: Title) -> bool:
        """Whether its subtitles are of use to a steered player. A server's are taken to be, as it may be slow."""
        if not (title.others and isinstance(self._catalogue.source, Folder)):
            return True
        for track in title.others:
            try:
                if (await self._catalogue.playlist(track, ask.credentials)).is_text:
                    return True
            except Missing:
                continue
            except VideoError:  # They may be on another server.
                return True
        return False

    async def _dash(self, ask: Ask, title: Title) -> tuple[bytes, Mark | None, str]:
        """The same three things for DASH."""
        text, mark, obstacle = await self._catalogue.read(Part(title.ref), ask.credentials), None, ""
        try:
            if lowest := await self._lowest_to_steer(ask, title):
                if players.prefers_hls(ask):
                    as_hls = names.relative(names.with_suffix(title.ref, ".mpd.m3u8"), ask.ref)
                    raise web.HTTPFound(URL(ask.with_our_query(as_hls), encoded=True))
                player = ask.mark.player if ask.mark else ask.household.name_a_player()
                mark = Mark(Role.AUTO, player, title.ref, header=lowest.init)
                text = await in_thread(partial(dash.with_one_picture, text, mark.query))
        except VideoError as error:
            mark, obstacle = None, str(error)
        if not players.prefers_hls(ask):
            await self._titles.send_to_village(ask, title)
        location = ""
        if title.is_refreshed and players.is_browser(ask):
            decision = Mark(Role.PLAY, mark.player, title.ref).query if mark else AS_IS
            location = names.with_query(names.relative(ask.ref, ask.ref), decision)
            if self._titles.town:  # The town sends it back here for as long as this village is alive.
                location = names.with_query(self._titles.town + ask.prefix + ask.ref, f"{decision}&{FROM_VILLAGE}")

        def relink(url: str) -> str:
            return url if _is_relative(url) else ask.prefix + self._locate(ask, url)  # A BaseURL may change the base.

        edit = partial(dash.edit, text, relink, location)
        return await self._catalogue.memo.result((text, ask.prefix, ask.ref, location), len(text), edit), mark, obstacle

    async def _lowest_to_steer(self, ask: Ask, title: Title) -> Playlist | None:
        """The lowest rendition of a DASH title, if this player is to be steered. Raises VideoError if it cannot be.

        A live manifest is read again and again, and must keep its form. A browser is told to refresh it at a URL that
        holds the decision. Other players refresh the URL that they opened, so for them only its text may decide.
        """
        is_known = players.is_browser(ask) or players.adapts_poorly(ask)
        if not ask.mark and (AS_IS in ask.request.query or not is_known or not self._wants_steering(ask)):
            return None
        if any(other.kbps or players.prefers_hls(ask) for other in title.others):
            raise CannotAdapt("it has further sets of pictures, or subtitles that HLS would lose")
        if not ask.mark and (players.is_browser(ask) or not title.is_refreshed):
            await self._titles.check(ask, title)
        renditions = self._titles.renditions(ask, title)
        if title.sounds and players.prefers_hls(ask):
            await renditions.playlist(len(title.renditions))  # It raises if HLS cannot carry the sound.
        return await renditions.playlist(0)

    def _wants_steering(self, ask: Ask) -> bool:
        """A village has only two renditions of each segment, so it steers everyone that it can."""
        return bool(self._titles.town) or players.adapts_poorly(ask)

    async def _own_playlist(self, ask: Ask, mark: Mark | None, ref: str = "") -> bytes:
        """The source's own playlist, with every URL leading back to this origin."""
        source, ref = self._catalogue.source, ref or ask.ref

        def relink(url: str, is_subtitles: bool) -> str:
            if _is_relative(url) and not mark:
                return url
            if is_subtitles and source.ref_of(urljoin(source.url_of(ref), url)) is None:
                return url  # They are on another server, and too small to matter to the mesh.
            located = self._locate(ask, url)
            return names.relative(mark.on(located) if mark else located, ref)

        def relink_key(url: str) -> str:
            return self._keys.link(ref, urljoin(source.url_of(ref), url)) or url

        text = await self._catalogue.read(Part(ref), ask.credentials)
        edit = partial(hls.edit, text, relink, relink_key)
        return await self._catalogue.memo.result((text, ref, mark), len(text), edit)

    async def _media_playlist(self, ask: Ask, viewer: Viewer) -> bytes:
        """One of the source's own. A channel may turn into one that cannot be steered, and then still plays."""
        if ask.mark:
            with suppress(CannotAdapt, BadManifest):
                playlist = await self._catalogue.playlist(Track(0, ask.ref), ask.credentials)
                is_steered = ask.mark.role is Role.AUTO
                return await playlists.write(ask, viewer, playlist, is_steered, bool(self._titles.town))
        return await self._own_playlist(ask, ask.mark and ask.mark._replace(role=Role.PLAY))

    def _locate(self, ask: Ask, url: str) -> str:
        return self._catalogue.locate_as_written(urljoin(self._catalogue.source.url_of(ask.ref), url))


def _is_relative(url: str) -> bool:
    return not url.startswith("/") and ":" not in path_of(url).partition("/")[0]
