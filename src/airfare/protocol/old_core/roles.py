"""A relay's roles, and the routing of events between them. They last from a start until a crash or a long pause."""

from collections import defaultdict
from functools import partial

from msgspec.structs import replace

from airfare import __version__
from airfare.model.status import RelayStatus
from airfare.protocol.clock import Alarm
from airfare.protocol.disk import Disk
from airfare.protocol.guarding.guard import Guard
from airfare.protocol.guarding.reopening import Reopening
from airfare.protocol.guarding.transit import Transit
from airfare.protocol.guarding.workload import Workload
from airfare.protocol.ledger import Keeper, Ledger
from airfare.protocol.linkstate.base_loads import BaseLoads
from airfare.protocol.linkstate.database import LinkState
from airfare.protocol.linkstate.detours import LastSigns
from airfare.protocol.linkstate.inquiries import Inquiries
from airfare.protocol.linkstate.messages import MAX_CHANNELS, Inquiry, Loads, Report
from airfare.protocol.old_core.paths import GuardedPaths
from airfare.protocol.policy.deals.dealer import Dealer
from airfare.protocol.policy.pricebook import PriceBook
from airfare.protocol.policy.rules import Policy
from airfare.protocol.ports import Link, LinkUse, NextHop, Output, Survey
from airfare.protocol.sessions.home import Home
from airfare.protocol.transport.feed import Change, Urgency
from airfare.protocol.transport.lane import Lane
from airfare.protocol.transport.message import CODECS, Ack, Part, Poll, Positions, Topic
from airfare.protocol.transport.peer import Peer, TransportListener
from airfare.protocol.transport.peers import Peers
from airfare.protocol.wire import REOPENED, Kind

NO_SURVEY = Survey({}, frozenset(), routing=-1)


class Roles(TransportListener):
    def __init__(
        self,
        peers: Peers,
        disk: Disk,
        next_hop: NextHop,
        ledger: Ledger,
        keeper: Keeper,
        policy: Policy,
        outputs: list[Output],
        workloads: defaultdict[int, Workload],
        last_signs: defaultdict[int, LastSigns],
        old_home: Home | None,
        has_lost_its_disk: bool,
    ) -> None:
        self._workloads, self._last_signs, self._disk = workloads, last_signs, disk
        self.peers, peers.listener = peers, self
        self.guards: dict[int, Guard] = {}
        self._has_lost_its_disk = has_lost_its_disk
        self._base_loads = BaseLoads(peers, disk, self._on_debts)
        self.book = PriceBook(peers.clock, disk, policy, keeper.homes - {peers.name})
        self.transit = Transit(peers, self._guard, next_hop, outputs)
        self.dealer = Dealer(peers, self._steady_streams)
        self.ledger, self.keeper = ledger, keeper
        keeper.begin(peers.epoch)
        self._reopening = Reopening(self.transit, disk, self._has_opened_all, self._base_loads.on_repaid)
        self._inquiries = Inquiries(peers, self._answer, self._take_report)
        self._survey = NO_SURVEY
        self._measured = NO_SURVEY  # the same, as the radio gave it
        self.home = Home(ledger, GuardedPaths(self.transit, self.dealer, policy, ledger.next_serial), outputs, old_home)

    @property
    def prices(self) -> PriceBook:
        return self.book

    def uses(self) -> dict[str, LinkUse]:
        return {name: use for guard in self.guards.values() for name, use in guard.uses()}

    def status(self) -> RelayStatus:
        heard = [peer for peer in self.peers if peer.channels]
        unreadable = {peer.name: peer.formats.unreadable for peer in heard if peer.formats.unreadable is not None}
        return RelayStatus(
            self.peers.name,
            self.home.ready,
            {peer.name: self._shows_life(peer) for peer in heard},
            self.ledger.replicas,
            tuple(link for guard in self.guards.values() for link in guard.status()),
            self.book.total,
            dict(self.peers.dropped),
            unreadable=tuple(unreadable),
            formats={peer.name: peer.formats.agreed for peer in heard if peer.epoch} | unreadable,
            turn_gap_s=self.peers.pace.gap_s,
            short_of_processor=self.peers.pace.is_short,
            version=__version__,
            duplicate_names=self._duplicate_names(),
            stands_by=self.peers.duplicates.stands_by,
            wire_formats=tuple(sorted(CODECS)),
            in_doubt=tuple(self.home.accounts.in_doubt),
            salvaged=self.ledger.salvaged,
            missing_voters=self.ledger.missing_voters,
            unread=self.ledger.unread,
        )

    def _shows_life(self, peer: Peer) -> bool:
        """An idle neighbour sends no heartbeats, so only its beacons can tell. Those of a faint one are often lost."""
        survey = self._survey
        lacks_beacons = survey.proves_life and peer.name not in survey.beaconing | survey.faint
        return peer.alive and not (peer.is_quiet and lacks_beacons)

    def _duplicate_names(self) -> tuple[str, ...]:
        duplicates = self.peers.duplicates
        further = [name for guard in self.guards.values() for name in guard.linkstate.names_used_twice()]
        return tuple(sorted({*duplicates.names(), *further, *([self.peers.name] if duplicates.stands_by else [])}))

    # Input from the radio

    def survey(self, survey: Survey) -> None:
        self._measured = survey
        self.peers.duplicates.on_radio(survey.hears_an_older_box)
        survey = self._without_standby_links(survey)
        old, self._survey = self._survey, survey
        self._reopening.radio_lists_the_absent = not survey.proves_life
        hearing_changed = survey.hears != old.hears or survey.links.keys() != old.links.keys()
        in_or_out_of_reach = self._update_hearing(survey) if hearing_changed else []
        if (survey.faint, survey.beaconing) != (old.faint, old.beaconing):
            self._base_loads.on_beacons(survey.faint, survey.beaconing)
        if survey.channels != old.channels:
            self._base_loads.on_channels(survey.channels)
        routes_changed = survey.routing != old.routing
        for name in sorted(survey.links.keys() | old.links.keys()):
            if survey.links.get(name) != old.links.get(name):
                peer = self.peers.peer_named(name)
                was_up = peer.link_is_up
                relinked = self._measure(peer, survey.links.get(name))
                routes_changed |= relinked
                if relinked or peer.link_is_up != was_up:
                    in_or_out_of_reach.append(peer)
        self._base_loads.fades.measure()
        for peer in in_or_out_of_reach:
            self.on_reachability_changed(peer)
        for name in sorted(survey.healed.intersection(self.peers.by_name)):
            self._heal(self.peers.by_name[name])
        if routes_changed:
            self.transit.reroute()

    def _without_standby_links(self, survey: Survey) -> Survey:
        """A link is down if either of its ends stands by."""
        down = [peer.name for peer in self.peers if peer.stands_by]
        down = [name for name in (survey.links if self.peers.duplicates.stands_by else down) if name in survey.links]
        links = {name: Link(survey.links[name].channel, 0) for name in down}
        return replace(survey, links=survey.links | links) if links else survey

    def _measure(self, peer: Peer, link: Link | None) -> bool:
        """Applies a change to the link to a neighbour. Returns whether it has come, gone, or changed channel."""
        old_channel = peer.link.channel if peer.link else None
        relinked = old_channel != (link.channel if link else None)
        old, new = ((each.brake_kbps, each.ceiling_kbps) if each else None for each in (peer.link, link))
        if peer.link:
            peer.past_readings.add(peer.link.kbps, self.peers.clock.now)
        peer.link = link
        if relinked:
            self._introduce(peer, old_channel)
        for guard in self._guards_with(peer):
            guard.linkstate.measure(peer)
            if old != new:
                guard.plan_soon()
        return relinked

    def _update_hearing(self, survey: Survey) -> list[Peer]:
        """Records which neighbours the radio hears on each channel, and returns those for which that has changed."""
        channels: dict[Peer, set[int]] = {peer: set() for peer in self.peers}
        heard: dict[int, list[Peer]] = {channel: [] for channel in self.guards}
        heard |= {link.channel: [] for _, link in sorted(survey.links.items())}
        for name, channel in sorted(survey.hears):
            peer = self.peers.peer_named(name)
            channels.setdefault(peer, set()).add(channel)
            heard.setdefault(channel, []).append(peer)
        changed = [peer for peer, now in channels.items() if now != peer.channels]
        for channel, peers in heard.items():
            self._guard(channel).linkstate.neighbours.set_heard(peers, survey.proves_life)
        for peer in changed:
            peer.set_channels(frozenset(channels[peer]))
        return changed

    def _introduce(self, peer: Peer, old_channel: int | None) -> None:
        """Tells a linked neighbour which relays we hear."""
        if old_channel is not None:
            peer.lane(Topic.VIEW, old_channel).feed.drop((Kind.HEARING, self.peers.tag, 0), Urgency.LAZY)
        if peer.link:
            self._guard(peer.link.channel).linkstate.introduce(peer)
            self._reopening.introduce(peer)

    def _heal(self, peer: Peer) -> None:
        peer.heal()
        for guard in self._guards_with(peer):
            guard.linkstate.neighbours.on_reachability_changed(peer, anew=True)

    def _guard(self, channel: int) -> Guard:
        if channel not in self.guards:
            if self._has_lost_its_disk:
                self._base_loads.owe_everything(channel)
            linkstate = LinkState(self.peers, channel, self._base_loads, self._disk, self._last_signs[channel])
            self.guards[channel] = Guard(
                linkstate, self.book, self.transit.update, self.transit, self._workloads[channel]
            )
            self.guards[channel].on_room = partial(self.transit.recall_shed_flows, self.guards[channel])
        return self.guards[channel]

    def _guards_with(self, peer: Peer) -> list[Guard]:
        return [guard for guard in self.guards.values() if peer in guard.linkstate.neighbours.adjacencies]

    def _has_opened_all(self) -> bool:
        return self._survey is not NO_SURVEY and self.home.has_opened_all()

    def _on_debts(self) -> None:
        for guard in self.guards.values():
            guard.linkstate.neighbours.review_absences()

    def _steady_streams(self) -> dict[int, set[int]]:
        linkstates = [guard.linkstate for guard in self.guards.values()]
        return {each.channel: each.demand.steady_streams(each.incident) for each in linkstates}

    # Callbacks from `Peers`

    def positions(self, peer: Peer, in_full: bool) -> Positions:
        linkstates = [guard.linkstate for guard in self._guards_with(peer)]
        linkstates = [
            linkstate for linkstate in linkstates if in_full or peer not in linkstate.advertisement.subscribers
        ]
        linkstates.sort(key=lambda linkstate: linkstate.channel not in peer.channels)
        return tuple((linkstate.channel, linkstate.advertisement.head) for linkstate in linkstates)

    def busy_positions(self) -> Positions:
        return tuple(
            (channel, head) for channel, guard in self.guards.items() if (head := guard.linkstate.advertisement.head)
        )

    def note_for_polls(self) -> Loads | None:
        loads = self._base_loads.ours, self._base_loads.fades.left, self._base_loads.our_debts()
        return Loads(*[each[:MAX_CHANNELS] for each in loads]) if any(loads) else None

    def on_poll(self, peer: Peer, poll: Poll[Loads]) -> None:
        self._base_loads.on_poll(peer, poll.note or Loads(), poll.age_s)

    def on_part(self, peer: Peer, part: Part, for_us: bool) -> None:
        if isinstance(part, Inquiry):
            self._inquiries.on_inquiry(peer, part)
        elif isinstance(part, Report) and for_us:
            self._inquiries.on_report(part)

    def shares_streams_with(self, peer: Peer) -> bool:
        flows = peer.lanes.get((Topic.FLOWS, 0))
        return flows is not None and len(flows.feed.entries) > (REOPENED in flows.feed.entries)

    def sends_to(self, peer: Peer) -> bool:
        return any(kind == Kind.OPEN for kind, _, _ in peer.lane(Topic.FLOWS).feed.entries)

    def receives_from(self, peer: Peer) -> bool:
        return any(kind == Kind.OPEN for kind, _, _ in peer.lane(Topic.FLOWS).mirror.entries)

    def _answer(self, inquiry: Inquiry, in_full: bool) -> None:
        if guard := self.guards.get(inquiry.channel):
            guard.linkstate.answer(inquiry, in_full)

    def _take_report(self, report: Report) -> None:
        if guard := self.guards.get(report.channel):
            guard.linkstate.neighbours.detours.on_report(report)

    def on_verified(self, peer: Peer) -> None:
        for guard in self._guards_with(peer):  # a restart is about to void its advertisement
            guard.linkstate.remember_seats(peer)
        for last_signs in self._last_signs.values():
            last_signs.pop(peer.tag, None)
        self._base_loads.on_verified(peer)
        self._reopening.on_verified(peer)
        self.book.on_heard(peer.name)
        self.keeper.on_verified(peer)
        self.ledger.on_verified(peer)

    def is_waiting_for(self, peer: Peer) -> bool:
        replica = self.ledger.waits_for(peer)
        return replica or any(guard.linkstate.advertisement.busy for guard in self._guards_with(peer))

    def on_changes(self, peer: Peer, lane: Lane, changes: list[Change]) -> None:
        if lane.topic is Topic.FLOWS:
            self.transit.on_changes(peer, changes)
            self._reopening.on_changes(peer, changes)
        elif lane.topic is Topic.LEDGER:
            self.keeper.on_changes(peer)
        elif lane.topic is Topic.COPY:
            self.ledger.on_changes(peer)
        elif lane.topic is Topic.CLAIMS:
            self.dealer.register.on_changes(peer, changes)
        elif guard := self.guards.get(lane.channel):
            guard.linkstate.on_changes(peer, lane.topic, changes)

    def on_positions(self, peer: Peer, positions: Positions, counter: int, answered: int) -> None:
        for channel, head in positions:
            if (guard := self.guards.get(channel)) and peer in guard.linkstate.neighbours.adjacencies:
                guard.linkstate.neighbours.on_head(peer, head, counter, answered)

    def answer_in_advertisement(self, peer: Peer, poll: Poll) -> bool:
        guard = None if poll.advertisement is None else self.guards.get(poll.advertisement)
        return guard is not None and guard.linkstate.advertisement.answer(peer, poll)

    def on_gap(self, peer: Peer, ack: Ack) -> None:
        if guard := self.guards.get(ack.channel):
            guard.linkstate.advertisement.on_gap(peer, ack.have)

    def on_restart(self, peer: Peer) -> None:
        self.transit.on_restart(peer)
        for guard in self._guards_with(peer):
            guard.linkstate.on_restart(peer)
            guard.plan_soon()

    def on_late(self, peer: Peer) -> None:
        self.transit.on_late(peer)

    def on_readability(self, peer: Peer) -> None:
        for guard in self._guards_with(peer):
            guard.linkstate.neighbours.tell_hearing()
            guard.linkstate.neighbours.review_absences()

    def on_standing_by(self) -> None:
        Alarm(self.peers.clock, lambda: self.survey(replace(self._measured, healed=frozenset()))).hurry()

    def on_reachability_changed(self, peer: Peer) -> None:
        for guard in self._guards_with(peer):
            guard.linkstate.on_reachability_changed(peer)
            guard.plan_soon()
        self.transit.on_reachability_changed(peer)
        self.ledger.on_reachability_changed(peer)
