"""Keeps a start, a cap or a revision that arrives late from undoing a later one.

The home orders requests by the numbers that it gives out, and the library asks for one itself. A request with no number
may be an attempt that its sender gave up long ago, and nothing shows whether a proxy has kept it. So it changes
nothing. It is redirected to a URL with a number, which only a sender that still waits will follow.
"""

import asyncio
import logging
import socket
from urllib.parse import urlencode

from aiohttp import web
from msgspec.structs import replace

from airfare.daemon.parameters import number_of
from airfare.daemon.shell import Shell
from airfare.model.stream import NEW_NUMBER, Cap, Reply, Result, Revise, Start

FOLLOWED_S = 5.0  # a redirect that nobody has followed by then is logged
TCP_ESTABLISHED = 1

log = logging.getLogger(__name__)


class Ordering:
    def __init__(self, shell: Shell) -> None:
        self._shell = shell
        self._unfollowed: dict[str, asyncio.TimerHandle] = {}  # by path, the warnings for redirects that nobody follows

    async def ask(self, request: web.Request, change: Start | Cap | Revise) -> Reply:
        """Makes the change under the request's number. If the request has none, this only asks the home for one."""
        if not _is_open(request):
            return Reply(Result.UNAVAILABLE)
        if (number := number_of(request)) and (warning := self._unfollowed.pop(request.path, None)):
            warning.cancel()
        return await self._shell.ask(replace(change, number=number or NEW_NUMBER))

    def redirect(self, request: web.Request, reply: Reply) -> str | None:
        """Returns where to send the request again, if anywhere. A sender that asks for its numbers gets no redirect."""
        if reply.number is None or ("number" in request.query and "redirect" not in request.query):
            return None
        if request.path not in self._unfollowed:
            warning = asyncio.get_running_loop().call_later(FOLLOWED_S, self._warn, request.path, request.remote)
            self._unfollowed[request.path] = warning
        query = urlencode({**request.query, "number": "{},{}".format(*reply.number), "redirect": "true"})
        return f"{_same_path(request)}?{query}"

    def _warn(self, path: str, caller: str | None) -> None:
        del self._unfollowed[path]
        log.warning("PUT %s from %s has changed nothing, as its redirect was not followed (curl -L)", path, caller)


def _same_path(request: web.Request) -> str:
    """Returns a relative reference to the request's path, since a proxy may have changed all but its last segment.

    It names that segment, which Java would drop before a bare query. Only a segment of dots cannot be named.
    """
    segment = request.rel_url.raw_name
    return "" if segment in (".", "..") else f"./{segment}"


def _is_open(request: web.Request) -> bool:
    """Linux hands over what a connection had sent even after a reset, when its sender may have sent newer requests."""
    tcp = request.transport.get_extra_info("socket") if request.transport else None
    return tcp is not None and tcp.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == TCP_ESTABLISHED
