"""A steward's roll of members, and the calls by which it makes sure that it knows every rival of its own links.

A relay may leave a zone without the steward's knowing. But it then begins a new *era*, and its own links get no more
airtime until their steward has called the roll again. So of two rivals that have each left the other's zone, the later
to leave finds that the other is missing. This is Dekker's rule for mutual exclusion: write, and only then read.
"""

import math
from collections.abc import Callable, Iterable
from functools import reduce
from operator import call, xor

from msgspec.structs import replace

from airfare.protocol.allocation.facts import Clearance
from airfare.protocol.clock import Alarm
from airfare.protocol.ports import ALIVE_S
from airfare.protocol.transport.feed import Urgency
from airfare.protocol.transport.peers import Peers
from airfare.protocol.zones import constants as c
from airfare.protocol.zones.mail import Mailbox, RemoteMailbox
from airfare.protocol.zones.messages import Absence, Answer, Call, Card, SignOfLife


class Member:
    """One session of one relay with the steward."""

    def __init__(self, session: int, mailbox: Mailbox, now: float) -> None:
        self.session, self.mailbox = session, mailbox
        self.card = Card("?", 0, (), 0)
        self.tag = 0  # until its first card has come
        self.earlier_address: int | None = None  # of the relay's run before this one
        self.answer = Answer(0, is_member=False)
        self.heard_at = now
        self.era, self.era_known_at = 0, now
        self.call, self.called_at = 0, -math.inf  # the latest
        self.owes_an_answer = False
        self.vouched_at = -math.inf  # when the latest call was sent that it has answered as a member
        self.silent_since = math.inf
        self.is_suspected = False  # a neighbour has lost it since its last answer, which therefore clears no start
        self.is_recalled = False  # after a long silence, it is present again only once it has answered a new call
        self.has_ended = False
        self.has_rejoined = False  # without a restart, so that its next session claims all the flows that are left

    @property
    def is_present(self) -> bool:
        return self.silent_since == math.inf

    @property
    def delay_s(self) -> float:
        return self.card.delay_ms / 1000

    def is_in_touch_since(self, time: float) -> bool:
        """Whether it is present, and has answered either every call or one from after that time."""
        return self.is_present and (not self.owes_an_answer or self.vouched_at > time)


class Roll:
    def __init__(self, peers: Peers, on_change: Callable[[], None], on_silence: Callable[[Member], None]) -> None:
        """`on_change` is called when a clearance may have risen, and `on_silence` when `is_present` has changed."""
        self.members: dict[int, Member] = {}  # by tag
        self.sought: dict[int, float] = {}  # the relays that are missing, and since when
        self.sought_far: set[int] = set()  # those of them that are alive, and were not found nearby
        self.on_search: Callable[[], None] = lambda: None  # is called when `sought` has changed
        self.decide: Callable[[Callable[[], None]], None] = call  # runs a review once no mail is waiting
        self._peers, self._clock, self._on_change, self._on_silence = peers, peers.clock, on_change, on_silence
        self._absences: dict[int, dict[Member, Absence]] = {}  # what members say of each relay that is sought
        self._beaconed_at: dict[int, float] = {}  # until when each of those was reported as beaconing
        self._expected: dict[int, float] = {}  # the rivals that have yet to join, and since when they are needed
        self._fleeting_until: dict[int, float] = {}  # how long we wait for each rival that comes and goes
        self._oldest_vouch: dict[int, float] = {}  # of each relay and all that it hears. This is a cache
        self._applied_at: dict[tuple[int, int], float] = {}  # when a start came to each link, until that is cleared
        self._lost: dict[tuple[int, int], float] = {}  # links that may still be sending, and until when that counts
        self._longest_trip_s = 0.0
        self._is_awaited = False  # whether some clearance has fallen short
        self._called_all_at = -math.inf
        self._alarm = Alarm(self._clock, lambda: self.decide(self._review))
        self._widening = Alarm(self._clock, self._widen_search)

    @property
    def is_in_crowded_air(self) -> bool:
        return self._peers.pace.is_in_crowded_air

    def close(self) -> None:
        self._alarm.cancel()
        self._widening.cancel()

    def add(self, member: Member) -> None:
        self.members[member.tag] = member
        self._expected.pop(member.tag, None)

    def remove(self, member: Member) -> None:
        self.on_card(member, replace(member.card, absences=()))
        del self.members[member.tag]

    def on_card(self, member: Member, card: Card) -> None:
        for absence in member.card.absences:
            reports = self._absences.get(absence.relay, {})
            reports.pop(member, None)
            if not reports:
                self._absences.pop(absence.relay, None)
            if absence.sign is SignOfLife.PRESENT and absence.relay in self.sought:
                self._beaconed_at[absence.relay] = self._clock.now
        for absence in card.absences:
            self._absences.setdefault(absence.relay, {})[member] = absence
        member.card = card
        if isinstance(member.mailbox, RemoteMailbox):
            member.mailbox.round_trip_s = 2 * member.delay_s
        self._longest_trip_s = max(self._longest_trip_s, 2 * member.delay_s)
        self._changed()

    def on_era(self, member: Member, era: int) -> None:
        """The calls that are under way are too old for a new era, so they are replaced rather than awaited."""
        if era > member.era:
            member.era, member.era_known_at = era, self._clock.now
            is_newcomer = member.vouched_at == -math.inf
            for rival in () if is_newcomer else map(self.members.get, self.rivals_of([member.tag])):
                if rival and rival.owes_an_answer and rival.is_present:
                    rival.owes_an_answer = False
                    self.call(rival)

    def on_letter(self, member: Member) -> None:
        """An answer counts only once all the mail before it has come, which has the claims of a new member."""
        if self._clock.now > member.silent_since + c.LAPSE_S and member.called_at <= member.silent_since:
            member.owes_an_answer, member.is_recalled = False, True  # A hop may have held this letter all that time.
            self.call(member)
        member.heard_at = self._clock.now
        if member.owes_an_answer and member.answer.call == member.call and member.mailbox.is_complete:
            member.owes_an_answer = member.is_suspected = False
            if member.answer.is_member:
                member.vouched_at = member.called_at
            self._changed()
        if not member.is_present and not (member.is_recalled and member.owes_an_answer):
            member.silent_since, member.is_recalled = math.inf, False
            self._alarm.by(self._overdue_at(member))
            self._on_silence(member)
            self._changed()
        if member.answer.is_member and member.vouched_at == -math.inf:
            self.call(member)

    def call(self, member: Member) -> None:
        if not member.owes_an_answer:
            member.call, member.called_at, member.owes_an_answer = member.call + 1, self._clock.now, True
            member.mailbox.put(Call(member.call), Urgency.PROMPT)
            self._alarm.by(self._overdue_at(member))

    def suspect(self, member: Member) -> None:
        """Takes in that a member may be dead, so that its links may have faded with nobody to report it."""
        member.is_suspected = True
        self._oldest_vouch.clear()

    def expect_start(self, ends: tuple[int, int]) -> float:
        """Calls the roll while a start is still on its way. On slow hops, that cannot wait until its path is known.

        Returns the start's `claimed_at`. It shares that with any earlier start on the link that has yet to be cleared.
        """
        now = self._clock.now
        if self._longest_trip_s < c.QUICK_TRIP_S:
            self._call_again(self.rivals_of(ends))
        elif now >= self._called_all_at + self._call_again_s:
            self._called_all_at = now
            self._call_again(self.members)
        return self._applied_at.setdefault(ends, now)

    @property
    def _call_again_s(self) -> float:
        """Roll calls are a third of a crowd's mail, so there a call serves for nearly as long as a start may use it."""
        return c.CURRENT_S if self._peers.pace.is_in_crowded_air else c.CALL_AGAIN_S

    def _call_again(self, tags: Iterable[int]) -> None:
        for tag in tags:
            if (member := self.members.get(tag)) and self._clock.now >= member.called_at + self._call_again_s:
                self.call(member)

    def clearance(self, ends: tuple[int, int], wanted: Clearance, claimed_at: float = -math.inf) -> Clearance:
        """Returns what may be reserved on a link of our own, and calls or seeks whoever keeps that below `wanted`.

        A start needs answers to calls from about when it was `claimed_at`, whatever other starts have come since.
        """
        guard, receiver = self.members.get(ends[0]), self.members.get(ends[1])
        if not (guard and receiver):
            return Clearance.NOTHING
        since = era_known_at = max(guard.era_known_at, receiver.era_known_at)
        oldest = min(self._oldest_vouch_around(guard), self._oldest_vouch_around(receiver))
        if wanted is Clearance.STARTS:
            since = max(since, claimed_at - 2 * c.CALL_AGAIN_S)
            if oldest < self._clock.now - c.CURRENT_S:  # Answers that expire in turn would never all be fresh at once.
                self._call_again(self.rivals_of(ends))
        if oldest >= self._needed(since, wanted):
            if claimed_at >= self._applied_at.get(ends, math.inf):
                del self._applied_at[ends]
            return wanted
        lasting = {tag for end in (guard, receiver) for tag in end.card.hears if tag not in end.card.fleeting}
        lasting.update(ends)
        clearance = wanted
        for tag in self.rivals_of(ends):
            if tag in lasting:
                clearance = min(clearance, self._clearance_by(tag, since, wanted))
            elif self._waits_for_fleeting(tag, era_known_at):
                clearance = Clearance.NOTHING
        self._is_awaited |= clearance < wanted
        return clearance

    def lose(self, ends: tuple[int, int], silent_since: float) -> None:
        """Notes that the books no longer count what a silent member claimed on this link."""
        self._lost[ends] = silent_since + c.DEAD_S

    def guests_clearance(self, ends: tuple[int, int], wanted: Clearance) -> Clearance:
        """Returns what may be reserved on another zone's link.

        Its own steward may not know that a rival has left it, and then only our permit keeps upper layers off that
        rival's airtime. A start needs no such help, since its steward calls the roll afresh.
        """
        if wanted is not Clearance.LAYERS or not self._lost:
            return wanted
        rivals = set(self.rivals_of(ends))
        for lost, until in list(self._lost.items()):
            is_claimed = any(end in self.members and self.members[end].vouched_at > -math.inf for end in lost)
            if is_claimed or self._clock.now >= until:
                del self._lost[lost]
            elif not rivals.isdisjoint(lost):
                self._is_awaited = True
                self._alarm.by(until)
                return Clearance.BASES
        return wanted

    def rivals_of(self, ends: Iterable[int]) -> list[int]:
        """Returns these relays, and all that they hear."""
        members = [self.members[end] for end in ends if end in self.members]
        return list({tag: None for member in members for tag in (member.tag, *member.card.hears)})

    def has_current_news(self, ends: tuple[int, int]) -> bool:
        """Whether the rivals that are on the roll have all been heard just now."""
        members = [self.members[tag] for tag in self.rivals_of(ends) if tag in self.members]
        since = self._clock.now - c.CURRENT_S - self._longest_trip_s - self._excuse_s
        if any(self.sign_of(tag) is SignOfLife.PRESENT for tag in self.sought if tag not in self.members):
            return False
        return all(member.is_present and member.heard_at >= since for member in members)

    def sign_of(self, tag: int) -> SignOfLife:
        """A member that has fallen silent cannot say that a neighbour's beacons have stopped, so its word lapses."""
        signs = (absence.sign for member, absence in self._absences.get(tag, {}).items() if member.is_present)
        return max(signs, default=SignOfLife.NONE)

    def seek(self, tag: int, since: float, *, is_far: bool = False) -> None:
        if tag not in self.sought or (is_far and tag not in self.sought_far):
            self._widening.by(self.sought.setdefault(tag, since) + c.SEEK_FAR_S)
            self.sought_far |= {tag} if is_far else set()
            self.on_search()

    def end_needless_searches(self, needed: list[int]) -> None:
        """A search stays for as long as its relay is a rival, and is missing or depends on the route that it laid."""
        members, self._applied_at = self.members, {}
        self._fleeting_until = {tag: self._fleeting_until[tag] for tag in needed if tag in self._fleeting_until}
        kept = {tag for tag in needed if tag not in members or members[tag].card.is_detoured}
        kept |= {tag for tag in self.sought if tag in members and not members[tag].is_present}
        if not kept.issuperset(self.sought):
            self.sought = {tag: since for tag, since in self.sought.items() if tag in kept}
            self.sought_far &= kept
            self._beaconed_at = {tag: at for tag, at in self._beaconed_at.items() if tag in kept}
            self.on_search()
        self._longest_trip_s = max((2 * member.delay_s for member in members.values()), default=0)

    def _needed(self, since: float, wanted: Clearance) -> float:
        """Returns how recent a call must be for its answer to give this clearance."""
        if wanted is Clearance.STARTS:
            return max(since, self._clock.now - c.FRESH_S - self._longest_trip_s - self._excuse_s)
        return since

    def _oldest_vouch_around(self, member: Member) -> float:
        if member.tag not in self._oldest_vouch:
            around = [self.members.get(tag) for tag in (member.tag, *member.card.hears)]
            vouches = [each.vouched_at for each in around if each and each.is_present and not each.is_suspected]
            self._oldest_vouch[member.tag] = min(vouches) if len(vouches) == len(around) else -math.inf
        return self._oldest_vouch[member.tag]

    def _waits_for_fleeting(self, tag: int, since: float) -> bool:
        """A relay that is never in range for long enough to get a letter through is no rival that matters."""
        if (member := self.members.get(tag)) and member.answer.is_member:
            return not self._clearance_by_answer(member, since, Clearance.BASES)
        until = self._fleeting_until.setdefault(tag, self._clock.now + c.DARK_BASES_S)
        self._alarm.by(until if until > self._clock.now else math.inf)
        return self._clock.now < until

    def _clearance_by(self, tag: int, since: float, wanted: Clearance) -> Clearance:
        """Returns the clearance that one rival allows."""
        member = self.members.get(tag)
        if member and member.is_present and member.answer.is_member:
            return self._clearance_by_answer(member, since, wanted)
        if tag not in self.sought:
            if member and not member.is_present:
                self.seek(tag, member.silent_since)
            elif not member and any(tag in each.card.dead for each in self.members.values()):
                self.seek(tag, self._clock.now)
            else:
                self._alarm.by(self._expected.setdefault(tag, self._clock.now) + self._joining_s)
                return Clearance.NOTHING
        partners = self.covering(tag)
        by_partners = min(
            (self._clearance_by_answer(each, since, wanted) for each in partners), default=Clearance.NOTHING
        )
        return by_partners if by_partners == wanted else max(by_partners, min(self._clearance_in_the_dark(tag), wanted))

    def _clearance_by_answer(self, member: Member, since: float, wanted: Clearance) -> Clearance:
        is_in_doubt = member.is_suspected and wanted is Clearance.STARTS
        if member.vouched_at >= self._needed(since, wanted) and not is_in_doubt:
            return wanted
        self.call(member)
        return Clearance.LAYERS if member.vouched_at >= since else Clearance.NOTHING

    def covering(self, tag: int) -> list[Member]:
        """Returns all the partners of a missing relay, if they are all present. Between them they claim its flows."""
        reports = {member: absence for member, absence in self._absences.get(tag, {}).items() if member.is_present}
        partners = [member for member, absence in reports.items() if absence.is_partner and member.answer.is_member]
        digests = {absence.partners for absence in reports.values()} - {None}
        if digests == {0}:  # It has no link on this channel, on the word of those who hear it.
            return [member for member in reports if member.answer.is_member]
        return partners if digests == {reduce(xor, (member.tag for member in partners), 0)} else []

    def _clearance_in_the_dark(self, tag: int) -> Clearance:
        """A silent relay may still be sending, so it keeps its airtime until its beacons have long stopped too.

        While they come, only base layers go ahead, beside its own as they were last known.
        """
        earlier_s = min((absence.silent_s for absence in self._absences.get(tag, {}).values()), default=0)
        since = self.members[tag].silent_since if tag in self.members else math.inf
        since = self.sought[tag] - earlier_s if since == math.inf else since
        now = self._clock.now
        if self.sign_of(tag) is SignOfLife.PRESENT:
            dead_at = math.inf
        else:
            dead_at = max(since, self._beaconed_at.get(tag, -math.inf) - ALIVE_S) + c.DEAD_S
        for due, until_then in (since + c.DARK_BASES_S, Clearance.NOTHING), (dead_at, Clearance.BASES):
            if now < due:
                self._alarm.by(due)
                return until_then
        return Clearance.STARTS

    @property
    def _excuse_s(self) -> float:
        pace = self._peers.pace
        return c.STARVED_PATIENCE_S if pace.lacks_processor else self._peers.loss_allowance_s + 2 * pace.gap_s

    @property
    def _patience_s(self) -> float:
        """In crowded air an answer is often late, and a search for its sender would make others later still."""
        return c.CALL_PATIENCE_S + max(
            self._excuse_s, c.CROWDED_PATIENCE_S if self._peers.pace.is_in_crowded_air else 0
        )

    @property
    def _joining_s(self) -> float:
        return self._longest_trip_s / 2 + self._patience_s

    def _overdue_at(self, member: Member) -> float:
        """A member whose mail keeps coming is alive, although its answer may be behind a gap."""
        return max(member.called_at + 2 * member.delay_s, member.heard_at) + self._patience_s

    def _changed(self) -> None:
        self._oldest_vouch.clear()
        if self._is_awaited:
            self._is_awaited = False
            self._on_change()

    def _review(self) -> None:
        now = self._clock.now
        for member in [each for each in self.members.values() if each.owes_an_answer and each.is_present]:
            if now >= member.called_at + 2 * member.delay_s + c.CALL_PATIENCE_S:
                member.mailbox.send_again()
            if now < self._overdue_at(member):
                self._alarm.by(self._overdue_at(member))
                continue
            member.silent_since = max(member.called_at, member.heard_at)
            if member.tag in self.sought:
                self.sought[member.tag] = member.silent_since
                self._widening.by(member.silent_since + c.SEEK_FAR_S)
            self._on_silence(member)
        for tag, since in list(self._expected.items()):
            if tag in self.members and self.members[tag].answer.is_member:
                del self._expected[tag]
            elif now >= since + self._joining_s:
                self.seek(tag, self._expected.pop(tag))
            else:
                self._alarm.by(since + self._joining_s)
        self._changed()

    def _widen_search(self) -> None:
        """A rival whose beacons still come is alive, and only a route to it can settle who must give way in a fade."""
        for tag, since in self.sought.items():
            if tag in self.sought_far or (tag in self.members and self.members[tag].is_present):
                continue
            if self._clock.now < since + c.SEEK_FAR_S:
                self._widening.by(since + c.SEEK_FAR_S)
            elif self.sign_of(tag) is SignOfLife.PRESENT and not self.covering(tag):
                self.seek(tag, since, is_far=True)
