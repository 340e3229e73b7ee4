"""The layout of a ledger in a feed, to or from a replica: an entry for each session, and one for the manifest."""

from collections.abc import Iterable, Mapping

from airfare.protocol.ledger.recovery import credible
from airfare.protocol.transport.feed import Feed, Mirror, Urgency
from airfare.protocol.transport.message import Topic
from airfare.protocol.transport.peer import Peer
from airfare.protocol.wire import Kind, LedgerReport, Manifest, Saved

MANIFEST = (Kind.MANIFEST, 0, 0)
RECALL = (Kind.RECALL, 0, 0)
REPORT = (Kind.REPORT, 0, 0)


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
