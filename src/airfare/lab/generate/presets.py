"""The presets, which docs/scenarios.md describes, and the making of a scenario from one."""

from collections.abc import Callable
from dataclasses import dataclass

import msgspec
import numpy as np

from airfare.lab.generate import incidents
from airfare.lab.generate.demand import Audience, ladders
from airfare.lab.generate.incidents import Stage
from airfare.lab.generate.mesh import Mesh, hearings, links, plan_channels
from airfare.lab.generate.radio import CHANNELS, Weather
from airfare.lab.generate.valley import valley
from airfare.lab.scenario import Control, Link, Scenario, Site, check

CONTROL = Control(hop_delay_ms=150, jitter_ms=20, loss=0.01, duplicate=0.001)
STILL = Weather()
BREEZE = Weather(link_db=2.0, hearing_db=0.5)


@dataclass(frozen=True)
class Preset:
    duration_s: float
    weather: Weather = BREEZE
    churn: bool = True
    incident: Callable[[Stage], None] | None = None
    relays: int = 600
    streams: int = 250
    channels: int = len(CHANNELS)
    reroute_s: float | None = None


PRESETS = {
    "evening": Preset(duration_s=150),
    "calm": Preset(duration_s=75, weather=STILL, churn=False),
    "drop": Preset(duration_s=120, weather=STILL, churn=False, incident=incidents.drop),
    "crowd": Preset(duration_s=90, incident=incidents.crowd),
    "shifting": Preset(duration_s=120, weather=Weather(2.0, hearing_db=5.0)),
    "storm": Preset(duration_s=120, weather=Weather(3.5, 2.0, rain_db=12.0)),
    "faults": Preset(duration_s=175, incident=incidents.faults),
    "reroute": Preset(duration_s=175, incident=incidents.faults, reroute_s=4),
    "thousand": Preset(duration_s=120, relays=1000, streams=1000),
    "demo": Preset(duration_s=60, incident=incidents.fade, relays=24, streams=24, channels=3),
}


def generate(
    name: str,
    *,
    seed: int = 1,
    relays: int | None = None,
    streams: int | None = None,
    duration_s: float | None = None,
    mesh: Mesh | None = None,
) -> Scenario:
    """On Larkfield Valley, unless a mesh is given. Streams keep their proportion to relays unless they are given.

    Raises ValueError if the preset cannot be played at that size.
    """
    preset, rng = PRESETS[name], np.random.default_rng(seed)
    duration_s = duration_s or preset.duration_s
    mesh = Mesh(mesh.roofs, list(mesh.hops)) if mesh else valley(relays or preset.relays, rng)
    streams = streams or max(1, round(preset.streams * len(mesh.roofs) / preset.relays))
    titles, audience = ladders(rng), Audience(mesh, rng)
    viewers = audience.churning(streams, duration_s) if preset.churn else audience.steady(streams)
    stage = Stage(mesh, audience, list(viewers), streams, duration_s, rng)
    if preset.incident:
        preset.incident(stage)
    mesh = plan_channels(mesh, preset.channels)
    scenario = Scenario(
        name=name,
        seed=seed,
        duration_s=duration_s,
        reroute_s=preset.reroute_s,
        control=CONTROL,
        relays=tuple(Site(roof.name, *roof.position) for roof in mesh.roofs.values()),
        links=tuple(_faded(link, stage) for link in links(mesh, preset.weather, duration_s, rng)),
        hears=tuple(hearings(mesh, preset.weather, duration_s, rng)),
        ladders=titles,
        events=tuple(sorted(stage.events, key=lambda event: event.t)),
    )
    check(scenario)
    return scenario


def _faded(link: Link, stage: Stage) -> Link:
    if stage.fade is None or stage.fade[0] != {link.a, link.b}:
        return link
    _, begin, end = stage.fade
    steps = dict(link.mbps)
    for t in (begin, end):
        steps[t] = [mbps for since, mbps in link.mbps if since <= t][-1]
    faded = ((t, round(mbps * incidents.FADED, 2) if begin <= t < end else mbps) for t, mbps in sorted(steps.items()))
    return msgspec.structs.replace(link, mbps=tuple(faded))
