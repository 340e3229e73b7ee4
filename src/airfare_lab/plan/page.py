"""A forecast as one HTML file with a map, which needs no network."""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from html import escape
from importlib.resources import files
from math import cos, sin, tau
from statistics import fmean
from string import Template

import numpy as np

from airfare.model.notes import printable
from airfare_lab.generate.mesh import Mesh, paths_from_gateways, roofs_out_of_reach
from airfare_lab.generate.radio import Array
from airfare_lab.plan.answer import Section, name_of, relay_marks
from airfare_lab.plan.evening import Activity
from airfare_lab.plan.forecast import Forecast

SIZE, MARGIN = 1000, 40  # of the drawing, in its own units
MARK = 30  # the width of a numbered mark
BULK = 0.8  # The first view reaches twice as far from the middle as this share of the roofs.
MOST_LABELS = 40
GOOD, FAIR = 82, 65  # qualities


def page(title: str, mesh: Mesh, found: Forecast, sections: Sequence[Section]) -> str:
    guessed = sum(not roof.surveyed for roof in mesh.roofs.values())
    is_diagram = guessed > len(mesh.roofs) / 2
    places = _rings(mesh) if is_diagram else {name: np.array(roof.position) for name, roof in mesh.roofs.items()}
    upgraded = [found.evening.air.links[upgrade.link] for upgrade in found.upgrades]
    marked = [*found.relays, *(end for link in upgraded for end in (link.a, link.b))]
    places = _fitted(places, list(places) if is_diagram else marked)
    caption = "North is up." + f" Roofs with no position are drawn beside a neighbour: {guessed:,}." * (guessed > 0)
    if is_diagram:
        caption = (
            "The map has too few positions, so this is a diagram. Gateways are in the middle, and routes lead outward."
        )
    if outside := sum(not (0 <= x <= SIZE and 0 <= y <= SIZE) for x, y in places.values()):
        caption += f" Zoom out to see {outside:,} more of the roofs."
    return Template(files(__package__).joinpath("page.html").read_text("utf-8")).substitute(
        title=escape(printable(title)),
        about=f"{len(mesh.roofs):,} roofs and {len(mesh.hops):,} links",
        caption=caption,
        drawing="".join([*_links(mesh, found, places), *_roofs(mesh, found, places), *_marks(mesh, found, places)]),
        first=_section(sections[0]),
        beside="".join(map(_section, sections[1:-1])),
        last=_section(sections[-1]),
    )


def _section(section: Section) -> str:
    paragraphs = "".join(f"<p>{escape(paragraph)}</p>" for paragraph in section.paragraphs)
    rows = "".join(
        "<tr>" + "".join(f"<{'td' if number else 'th'}>{escape(cell)}" for cell in row)
        for number, row in enumerate(section.table)
    )
    return f"<section><h2>{section.title}</h2>{paragraphs}{rows and f'<table>{rows}</table>'}</section>"


def _rings(mesh: Mesh) -> dict[str, Array]:
    """Draws the routes as a tree around the gateways. Each roof lies in the mean direction of those that it feeds."""
    paths = paths_from_gateways(mesh)
    feeds = Counter(roof for path in paths.values() for roof in path)
    leaves = sorted(path for roof, path in paths.items() if feeds[roof] == 1)
    angles = defaultdict(list)
    for number, path in enumerate(leaves):
        for roof in path:
            angles[roof].append(tau * (number / len(leaves) + 0.1))
    has_one_gateway = sum(roof.gateway for roof in mesh.roofs.values()) == 1
    directions = {roof: np.array([cos(fmean(its)), sin(fmean(its))]) for roof, its in angles.items()}
    return {roof: (len(path) - has_one_gateway) * directions[roof] for roof, path in paths.items()}


def _fitted(places: dict[str, Array], marked: Sequence[str]) -> dict[str, Array]:
    """Scales to the drawing, so that a few distant roofs do not shrink the rest to a dot. All `marked` ones fit."""
    points = np.array(list(places.values()))
    distances = np.hypot(*(points - np.median(points, axis=0)).T)
    bulk = points[distances <= 2 * np.quantile(distances, BULK, method="higher")]
    shown = np.array([*bulk, *(places[roof] for roof in marked)])
    middle = (shown.min(axis=0) + shown.max(axis=0)) / 2
    scale = (SIZE - 2 * MARGIN) / (np.ptp(shown, axis=0).max() or 1)
    return {roof: SIZE / 2 + (place - middle) * (scale, -scale) for roof, place in places.items()}


def _links(mesh: Mesh, found: Forecast, places: dict[str, Array]) -> Iterator[str]:
    upgraded = {(link.a, link.b) for link in (found.evening.air.links[each.link] for each in found.upgrades)}
    for hop in sorted(mesh.hops, key=lambda hop: (hop.a, hop.b) in upgraded):
        about = f"{name_of(mesh, hop.a)} - {name_of(mesh, hop.b)}: {round(hop.mbps, 1):g} Mbps"
        kind = "upgrade" if (hop.a, hop.b) in upgraded else "link"
        line = "M{:.2f} {:.2f} {:.2f} {:.2f}".format(*places[hop.a], *places[hop.b])
        yield f'<path class="{kind}" d="{line}"><title>{escape(about)}</title></path>'


def _roofs(mesh: Mesh, found: Forecast, places: dict[str, Array]) -> Iterator[str]:
    seats = defaultdict(list)
    for viewer, user in enumerate(found.evening.those_who(Activity.WATCHES)):
        seats[found.evening.routes[user][-1]].append(viewer)
    unshaped, managed, far = found.unshaped.qualities, found.airfare.qualities, set(roofs_out_of_reach(mesh))
    radius = np.clip(110 / len(mesh.roofs) ** 0.5, 1.8, 9)
    for roof in sorted(mesh.roofs.values(), key=lambda roof: (roof.gateway, roof.name in seats)):
        name = name_of(mesh, roof.name)
        kind, about = ("gateway", "a gateway") if roof.gateway else ("idle", "no viewer in this sample")
        if viewers := seats.get(roof.name):
            quality = managed[viewers].mean()
            kind = "good" if quality >= GOOD else "fair" if quality >= FAIR else "poor"
            about = f"quality {quality:.0f} with airfare, and {unshaped[viewers].mean():.0f} with no shaping"
        if roof.name in far:
            kind, about = "far", "out of reach"
        label = f'<text y="26">{escape(name)}</text>' if len(mesh.roofs) <= MOST_LABELS else ""
        dot = f'<circle r="{radius + 3 * roof.gateway:.1f}"/>'
        yield _symbol(kind, places[roof.name], f"{name}: {about}", dot + label)


def _marks(mesh: Mesh, found: Forecast, places: dict[str, Array]) -> Iterator[str]:
    """Each mark takes the nearest free spot on a spiral, and has a line to what it marks."""
    marks = [("relay", mark, [roof]) for roof, mark in relay_marks(found).items()]
    for rank, upgrade in enumerate(found.upgrades, 1):
        link = found.evening.air.links[upgrade.link]
        marks.append(("rank", str(rank), [link.a, link.b]))
    spiral = [MARK * (0.8 + turn / 20) * np.array([sin(turn), -cos(turn)]) for turn in range(200)]
    taken: list[Array] = []
    for kind, mark, roofs in marks:
        place = np.mean([places[roof] for roof in roofs], axis=0)
        x, y = next(step for step in spiral if all(np.hypot(*(place + step - other)) > MARK for other in taken))
        taken.append(place + np.array([x, y]))
        at = f'transform="translate({x:.0f} {y:.0f})"'
        shapes = f'<path d="M0 0 {x:.0f} {y:.0f}"/><circle r="13" {at}/><text {at}>{mark}</text>'
        yield _symbol(kind, place, " - ".join(name_of(mesh, roof) for roof in roofs), shapes)


def _symbol(kind: str, place: Array, about: str, shapes: str) -> str:
    style = "translate:{:.2f}px {:.2f}px".format(*place)
    return f'<g class="{kind}" style="{style}"><title>{escape(about)}</title>{shapes}</g>'
