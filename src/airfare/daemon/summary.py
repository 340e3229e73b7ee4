"""Builds the relay's `Summary` when a map asks for it."""

from collections.abc import Iterator

from airfare import __version__
from airfare.daemon.settings import Settings
from airfare.daemon.shell import Shell
from airfare.model.figures import LinkFigures, link_figures
from airfare.model.ladder import layers_under
from airfare.model.status import SessionStatus
from airfare.model.summary import HEARD_S, NOT_SURVEYED, Contact, LinkSummary, Plain, StreamSummary, Summary
from airfare.radio.base import Sighting
from airfare.radio.settings import MAX_CHANNEL, LinuxSettings


async def summarize(shell: Shell, settings: Settings) -> Summary:
    config, is_incomplete = settings.config, not shell.relay.lists_all or bool(shell.relay.in_doubt)
    streams = await shell.slices.map(_stream, shell.listing())
    return Summary(
        name=shell.name,
        version=__version__,
        location=config.location,
        trouble=shell.trouble,
        observe_only=isinstance(config.radio, LinuxSettings) and config.radio.observe_only,
        gate=shell.gate.status,
        settings=settings.status,
        links=tuple(_links(shell)),
        streams=tuple(streams),
        incomplete=is_incomplete,
    )


def _links(shell: Shell) -> Iterator[LinkSummary]:
    status, sightings = shell.status(), shell.sightings()
    all_figures = link_figures(status)
    for name, link in shell.survey.links.items():
        figures = all_figures.get(name) or LinkFigures(link.kbps)
        sighting = sightings.get(name, Sighting())
        contact = Contact.HEARD if sighting.beacon_age_s < HEARD_S else Contact.ASSUMED
        yield LinkSummary(
            to=name,
            api=sighting.api,
            contact=contact if link.is_tail or status.neighbours.get(name) else Contact.SILENT,
            channel=link.channel if link.channel <= MAX_CHANNEL else None,
            capacity_kbps=round(figures.capacity_kbps),
            reserved_kbps=round(figures.reserved_kbps),
            load=figures.load and round(figures.load, 3),
            price=round(figures.price, 3),
            plain=Plain.TAIL if link.is_tail else Plain.GAP if link.is_gap else Plain.NO,
        )
    for plain in status.radio.plain_links:
        if plain.is_only_fenced and plain.is_tail and plain.name not in shell.survey.links:
            capacity_kbps = round(all_figures[plain.name].capacity_kbps)
            yield LinkSummary(plain.name, None, Contact.ASSUMED, NOT_SURVEYED, capacity_kbps, plain=Plain.TAIL)


def _stream(session: SessionStatus) -> StreamSummary:
    stream, grant = session.stream, session.grant
    layer = layers_under(stream.ladder, grant.kbps)
    route = grant.path, grant.tail or None
    return StreamSummary(stream.name, stream.to, grant.state, round(grant.kbps), layer, len(stream.ladder), *route)
