"""What the page is told about the whole mesh."""

import time

from msgspec import Struct

from airfare.model.ladder import layers_under
from airfare.model.status import Session
from airfare.model.stream import State
from airfare.radio.routes import relay_serving
from airfare_lab.emulator.conditions import Conditions
from airfare_lab.livemap.brief import Layout
from airfare_lab.livemap.figures import load
from airfare_lab.livemap.watcher import Ends, Watched, Watcher


class LinkView(Struct, frozen=True, omit_defaults=True):
    load: float | None = None  # of its fullest group; None if it is idle
    airtime: float = 0
    fade: float = 1


class StreamView(Struct, frozen=True):
    home: str
    name: str
    to: str
    state: State
    kbps: float
    layer: int  # 1 is the base
    layers: int
    path: tuple[str, ...]


class View(Struct, frozen=True):
    run: str
    t: float
    troubles: dict[str, str]  # by relay
    side: tuple[str, ...]  # of the partition
    links: list[LinkView]  # in the layout's order
    streams: list[StreamView]


def view(layout: Layout, watcher: Watcher, conditions: Conditions) -> View:
    def link_view(ends: Ends) -> LinkView:
        if ends not in busy:
            return LinkView(fade=fades.get(ends, 1))
        airtime = sum(way.held_kbps / way.capacity_kbps for way in busy[ends] if way.capacity_kbps)
        return LinkView(round(load(busy[ends]), 4), round(airtime, 4), fades.get(ends, 1))

    busy, fades = watcher.links(), {Ends((fade.a, fade.b)): fade.factor for fade in conditions.fades}
    troubles = {name: _trouble(name, relay, conditions) for name, relay in watcher.relays.items()}
    return View(
        run=layout.run,
        t=time.time(),
        troubles={name: trouble for name, trouble in troubles.items() if trouble},
        side=conditions.side,
        links=[link_view(Ends((link.a, link.b))) for link in layout.links],
        streams=[_stream_view(home, session) for home, session in watcher.sessions()],
    )


def _trouble(name: str, relay: Watched, conditions: Conditions) -> str | None:
    if name in conditions.crashed:
        return "killed"
    if name in conditions.paused:
        return "paused"
    if relay.status is None:
        return "silent" if relay.asked else None
    return None if relay.status.ready else "catching up"


def _stream_view(home: str, session: Session) -> StreamView:
    stream, grant = session.stream, session.grant
    layer = layers_under(stream.ladder, grant.kbps)
    to = relay_serving(stream.to)
    return StreamView(home, stream.name, to, grant.state, grant.kbps, layer, len(stream.ladder), grant.path)
