"""Remembers how much airtime base layers may take at each neighbour, for when its advertisement cannot tell.

A relay's *base load* on a channel is the sum of the base budgets of its links, in both directions. Every poll gives it,
so even an idle neighbour has it before a start may count on a higher one. It is needed in two cases:

- A dark neighbour that had streams may still be sending, so upper layers keep out of its airtime.
- A relay that has restarted has forgotten its seats, so it *owes* its old base load until their streams are back.

The figures are saved, because a power cut restarts all the relays that knew them. A relay that has gone out of range
owes its figure only while it is heard again, since otherwise it could never say that its streams are back.
"""

import math
from collections.abc import Callable
from typing import NamedTuple, TypeAlias

from msgspec import DecodeError, msgpack

from airfare.protocol.clock import Alarm
from airfare.protocol.constants import BASE_LOAD_STEP, OWED_S, PERMILLE, SAVE_PERIOD_S
from airfare.protocol.disk import Disk
from airfare.protocol.linkstate.fades import Fades
from airfare.protocol.linkstate.messages import ChannelLoads, Loads
from airfare.protocol.transport.peer import Peer
from airfare.protocol.transport.peers import Peers

DISK_KEY = "base loads"
CHANNELS_KEY = "channels"
AWAY_KEY = "base loads out of range"


class BaseLoad(NamedTuple):
    epoch: int  # of the relay that gave it, or 0 if that relay is known to have restarted since
    permille: int


class Debt(NamedTuple):
    load: BaseLoad
    until: float


Place: TypeAlias = tuple[int, int]
"""A relay's tag, and a channel."""

_decode = msgpack.Decoder(list[tuple[Place, BaseLoad]]).decode


class BaseLoads:
    def __init__(self, peers: Peers, disk: Disk, on_debts: Callable[[], None]) -> None:
        """`on_debts` is called when what is owed has changed. A saved figure is owed until its relay is verified."""
        self.ours: ChannelLoads = ()
        self.repaid: set[int] = set()  # the relays that have said, in their present epoch, that their streams are back
        self._peers, self._disk, self._on_debts = peers, disk, on_debts
        self._began_at = peers.clock.now
        try:
            self._saved = dict(_decode(disk.image.get(DISK_KEY, b"\x90")))
            self._saved_away = dict(_decode(disk.image.get(AWAY_KEY, b"\x90")))
            self._channels = msgpack.decode(disk.image.get(CHANNELS_KEY, b"\x90"), type=tuple[int, ...])
        except DecodeError as error:
            raise ValueError(f"the base loads are damaged: {error}") from None
        self._told: dict[int, dict[int, BaseLoad]] = {}  # by relay, and then by channel
        self._in_range: dict[int, frozenset[int]] = {}  # by channel: the relays whose links conflict with ours
        self._debts: dict[Place, Debt] = {}
        self._fades_told: dict[int, dict[int, int]] = {}  # by relay, and then by channel
        self.fades = Fades(peers, disk, self._on_our_fades)
        self.faint: frozenset[str] = frozenset()  # the neighbours that the radio has dismissed
        self.beaconing: frozenset[str] = frozenset()  # the others that it knows to be alive
        self._expiry = Alarm(peers.clock, self._expire)
        self._save_alarm = Alarm(peers.clock, self._save)
        self._away = dict(self._saved_away)  # the figures from before our start that nobody owes yet
        self._heard_again: set[Place] = set()  # those that are owed now, unless their relay has been verified since
        for place, load in self._saved.items():
            self._recall(place, load)

    def _recall(self, place: Place, load: BaseLoad) -> None:
        tag, channel = place
        self._owe(place, load)
        if tag != self._peers.tag and load.epoch:
            self._told.setdefault(tag, {}).setdefault(channel, load)

    def last_told(self, tag: int, channel: int) -> int:
        load = self._told.get(tag, {}).get(channel)
        return load.permille if load else 0

    def owed(self, channel: int) -> dict[int, int]:
        """Returns the thousandths of a channel's airtime that each relay owes, at its links' present capacities."""
        return {
            tag: min(math.ceil(PERMILLE * debt.load.permille / (self._left(tag, channel) or PERMILLE)), PERMILLE)
            for tag, debt in self._debts_on(channel).items()
        }

    def unmeasured(self, channel: int) -> set[int]:
        """Returns the relays that owe airtime, and have not said how far their links have faded."""
        return {tag for tag in self._debts_on(channel) if not self._left(tag, channel)}

    def _debts_on(self, channel: int) -> dict[int, Debt]:
        """Omits the relays that were out of range at our start, and have left it again without a word."""
        gone = {place for place in self._heard_again if not self._is_near(*place)}
        return {tag: debt for (tag, its), debt in self._debts.items() if its == channel and (tag, its) not in gone}

    def _left(self, tag: int, channel: int) -> int:
        return self._fades_told.get(tag, {}).get(channel, 0)

    def our_debts(self) -> ChannelLoads:
        return tuple([(its, debt.load.permille) for (tag, its), debt in self._debts.items() if tag == self._peers.tag])

    def on_beacons(self, faint: frozenset[str], beaconing: frozenset[str]) -> None:
        self.faint, self.beaconing = faint, beaconing
        self._on_debts()

    def set_in_range(self, channel: int, tags: frozenset[int]) -> None:
        before, self._in_range[channel] = self._in_range.get(channel, frozenset()), tags
        for place in [place for place in self._away if place[1] == channel and place[0] in tags]:
            self._recall(place, self._away.pop(place))
            self._heard_again.add(place)
            self._expiry.within(0)
        if any((tag, channel) in self._heard_again for tag in before ^ tags):
            self._expiry.within(0)
        if any(self.last_told(tag, channel) and (tag, channel) not in self._saved for tag in tags - before):
            self._save_alarm.within(0)
        elif any((tag, channel) in self._saved for tag in before - tags):
            self._save_alarm.within(SAVE_PERIOD_S)

    def on_channels(self, channels: tuple[int, ...]) -> None:
        """If our radios' channels have changed, the streams that we owe air may come back on any of them."""
        if channels == self._channels:
            return
        owed = sum([permille for channel, permille in self.our_debts() if channel in self._channels])
        if owed:
            for channel in channels:
                self._owe((self._peers.tag, channel), BaseLoad(0, min(owed, PERMILLE)), since=self._began_at)
            self._save()
            self._on_debts()
        self._channels = channels
        self._disk.put(CHANNELS_KEY, channels)

    def owe_everything(self, channel: int) -> None:
        """Called for each channel of a relay that has lost its disk, and so cannot tell what it owes."""
        if self._peers.clock.now < self._began_at + OWED_S:
            self._owe((self._peers.tag, channel), BaseLoad(0, PERMILLE), since=self._began_at)
            self._save_alarm.within(0)

    def _on_our_fades(self) -> None:
        self._note_fades(self._peers.tag, self.fades.left)

    def _note_fades(self, tag: int, left: ChannelLoads) -> None:
        if dict(left) != self._fades_told.get(tag, {}):
            self._fades_told[tag] = dict(left)
            self._on_debts()

    def set_ours(self, channel: int, permille: int) -> None:
        loads = dict(self.ours) | {channel: permille}
        self.ours = tuple([each for each in loads.items() if each[1]])
        self._note(self._peers.tag, self._peers.epoch, self.ours)

    def on_poll(self, peer: Peer, loads: Loads, age_s: int) -> None:
        """Its debts run from its restart, which may be long before we could verify it."""
        shared = tuple([each for each in loads.base if each[0] in peer.channels or not peer.channels])
        self._note(peer.tag, peer.epoch, shared)
        self._note_fades(peer.tag, loads.fades)
        for channel, permille in loads.debts:
            known = self._debts.get((peer.tag, channel))
            is_news = not known or permille > known.load.permille + 2 * BASE_LOAD_STEP  # Its own is rounded up.
            if is_news and channel in peer.channels and age_s + 1 < OWED_S:
                self._owe((peer.tag, channel), BaseLoad(0, permille))
                self._on_debts()
        until = self._peers.clock.now + OWED_S - age_s
        for place, debt in self._debts.items():
            if place[0] == peer.tag and until < debt.until:
                self._debts[place] = debt._replace(until=until)
                self._expiry.by(max(until, self._peers.clock.now))

    def on_seats(self, tag: int, channel: int, permille: int) -> None:
        """Raises a neighbour's figure to the airtime of its seats, since news of a fade comes before the next poll."""
        told = self._told.get(tag, {}).get(channel)
        if told and permille > told.permille:
            self._told[tag][channel] = told._replace(permille=permille)
            self._save_alarm.within(0)

    def on_repaid(self, tag: int, is_repaid: bool) -> None:
        """A repaid debt is still kept until it lapses, since its relay may fail again before it next polls us."""
        self.repaid = self.repaid | {tag} if is_repaid else self.repaid - {tag}
        if any(debtor == tag for debtor, _ in self._debts):
            self._on_debts()

    def on_verified(self, peer: Peer) -> None:
        """A neighbour in the same epoch still advertises its seats. In a new one, it owes them."""
        self._note_fades(peer.tag, ())
        self._heard_again = {place for place in self._heard_again if place[0] != peer.tag}
        for channel, load in list(self._told.get(peer.tag, {}).items()):
            if peer.channels and channel not in peer.channels:
                self._follow_to_other_channels(peer, channel, load)
            if load.epoch == peer.epoch:
                self._debts.pop((peer.tag, channel), None)
            else:
                self._owe((peer.tag, channel), self._told[peer.tag].pop(channel)._replace(epoch=0))
            self._on_debts()

    def _follow_to_other_channels(self, peer: Peer, old: int, load: BaseLoad) -> None:
        """The link has changed its channel in a restart, so its streams will come back on the new one."""
        ours = self._debts.get((self._peers.tag, old))
        for channel in peer.channels:
            if load.epoch != peer.epoch:
                self._owe((peer.tag, channel), load._replace(epoch=0))
            if ours:
                self._owe((self._peers.tag, channel), ours.load, since=self._began_at)

    def _note(self, tag: int, epoch: int, loads: ChannelLoads) -> None:
        """Notes a relay's figures. A rise is saved at once, and a fall can wait."""
        told = {channel: BaseLoad(epoch, permille) for channel, permille in loads}
        if told != self._told.get(tag, {}):
            self._told[tag] = told
            if any(self._is_unsaved((tag, channel), load) for channel, load in told.items()):
                self._save_alarm.within(0)
            elif self._saved:
                self._save_alarm.within(SAVE_PERIOD_S)

    def _owe(self, place: Place, load: BaseLoad, since: float = math.inf) -> None:
        earlier = self._debts[place].load.permille if place in self._debts else 0
        until = min(since, self._peers.clock.now) + OWED_S
        self._debts[place] = Debt(load._replace(permille=max(load.permille, earlier)), until)
        self._expiry.by(until)

    def _expire(self) -> None:
        """Ends the debts that are due, and sets aside the figures of relays that the radio has not found again."""
        now = self._peers.clock.now
        self._debts = {place: debt for place, debt in self._debts.items() if debt.until > now}
        self._heard_again.intersection_update(self._debts)
        for tag in self._told.keys() - self._peers.by_tag.keys() - {self._peers.tag}:
            self._away |= {(tag, channel): load for channel, load in self._told.pop(tag).items()}
        self._expiry.by(min([debt.until for debt in self._debts.values()], default=math.inf))
        self._save()
        self._on_debts()

    def _is_unsaved(self, place: Place, load: BaseLoad) -> bool:
        """Whether the disk has too low a figure."""
        saved = self._saved.get(place)
        return load.permille > (saved.permille if saved else 0)

    def _is_near(self, tag: int, channel: int) -> bool:
        return tag == self._peers.tag or tag in self._in_range.get(channel, ())

    def _save(self) -> None:
        """Saves the figures, rounded up. One that has fallen only a little stays as it is."""
        loads = {(tag, channel): load for tag, told in self._told.items() for channel, load in told.items()}
        away = self._away | {place: load for place, load in loads.items() if not self._is_near(*place)}
        away = {place: load for place, load in sorted(away.items()) if place not in self._debts}
        if away != self._saved_away:
            self._saved_away = away
            self._disk.put(AWAY_KEY, list(away.items()) or None)
        loads = {place: load for place, load in loads.items() if self._is_near(*place)}
        for place, debt in self._debts.items():
            told = loads.get(place, debt.load)
            loads[place] = debt.load._replace(permille=max(debt.load.permille, told.permille))
        saved = {}
        for place, load in sorted(loads.items()):
            permille = BASE_LOAD_STEP * math.ceil(load.permille / BASE_LOAD_STEP)
            if place in self._saved and self._saved[place].permille == permille + BASE_LOAD_STEP:
                permille += BASE_LOAD_STEP
            if permille:
                saved[place] = BaseLoad(load.epoch, permille)
        if saved != self._saved:
            self._saved = saved
            self._disk.put(DISK_KEY, list(saved.items()) or None)
