"""The layout of a ledger in a feed, to or from a replica: an entry for each session, and one for the manifest."""

from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from airfare.protocol.ledger import doubt, history, referrals
from airfare.protocol.ledger.recovery import credible
from airfare.protocol.transport.datagram import ROOM
from airfare.protocol.transport.feed import Feed, Mirror, Urgency
from airfare.protocol.transport.message import Topic
from airfare.protocol.transport.peer import Peer
from airfare.protocol.wire import Kind, LedgerReport, Manifest, Saved, encode

MANIFEST = (Kind.MANIFEST, 0, 0)
RECALL = (Kind.RECALL, 0, 0)
REPORT = (Kind.REPORT, 0, 0)
MANIFEST_ROOM = ROOM - 64  # which leaves room for a report around it, and for the message around that


def within_a_datagram(manifest: Manifest) -> Manifest:
    """Returns a manifest as it is sent. With many long names, copies have less of its past until the next that fits."""
    while len(encode(manifest)) > MANIFEST_ROOM:
        if len(manifest.terms) > 1:
            manifest = history.shortened(manifest, len(manifest.terms) - 1)
        elif len(manifest.unread) > 1:
            manifest = replace(manifest, unread=(doubt.NOBODY,))
        elif len(manifest.referrals) > 1:
            manifest = replace(manifest, referrals=referrals.summed_up(manifest.referrals))
        elif manifest.spans:
            manifest = replace(manifest, spans=())
        elif manifest.gaps:
            manifest = replace(manifest, gaps=manifest.gaps[:-1])
        else:
            break  # Only a faulty neighbour's copy has so many names.
    return manifest


def report_of(neighbour: Peer) -> LedgerReport | None:
    lane = neighbour.lanes.get((Topic.COPY, 0))
    report = lane.mirror.entries.get(REPORT) if lane else None
    return report if isinstance(report, LedgerReport) else None


def reports_of(neighbours: Iterable[Peer], own: Manifest) -> dict[str, LedgerReport]:
    return credible(own, {peer.name: report for peer in neighbours if (report := report_of(peer))})


def sessions_in(mirror: Mirror) -> dict[int, Saved]:
    return {entry.slot: entry for entry in mirror.entries.values() if isinstance(entry, Saved)}


def put_session(feed: Feed, slot: int, saved: Saved | None) -> None:
    if saved:
        feed.put(saved, Urgency.PROMPT)
    else:
        feed.drop((Kind.SAVED, 0, slot), Urgency.PROMPT)


def put_sessions(feed: Feed, sessions: Mapping[int, Saved]) -> None:
    """Replaces the sessions in the feed with these."""
    present = [slot for kind, _, slot in feed.entries if kind == Kind.SAVED]
    for slot in [*present, *sessions]:
        put_session(feed, slot, sessions.get(slot))
