"""Answers a household's complaint: what it is sent, what limits it, and what last went wrong."""

import asyncio
import time
from contextlib import suppress
from functools import cached_property
from ipaddress import ip_address, ip_network
from typing import TYPE_CHECKING

from airfare.daemon.setbacks import address_of
from airfare.daemon.settings import Settings
from airfare.daemon.shell import Shell
from airfare.gate.ways import address_in, addresses_in, names_on_the_way
from airfare.model.households import HouseholdAnswer, ListedHousehold, Setback, first_address
from airfare.model.status import SessionStatus
from airfare.model.stream import Borrowing, Cause, DeadEnd, Explain, Reply, Result, State
from airfare.model.words import (
    DEAD_ENDS,
    SHORT_SHARE,
    cause_words,
    duration_words,
    group_words,
    hop_words,
    path_words,
    rate_words,
)
from airfare.protocol.ports import RouteQuery
from airfare.radio.settings import LinuxSettings

if TYPE_CHECKING:
    from airfare.radio.linux.traffic_meter import TrafficMeter

MAX_FOUND = 20
MAX_NAMED = 5  # in a sentence
PATH_S = 5.0  # for the path to answer
AT_CEILING = 0.9  # of it
FAR_ABOVE_CEILING = 2  # times it. Such a household has apps' streams, which its plan does not limit.


class Complaints:
    def __init__(self, shell: Shell, settings: Settings) -> None:
        self._shell, self._settings = shell, settings

    @cached_property
    def _meter(self) -> "TrafficMeter":
        from airfare.radio.linux.traffic_meter import TrafficMeter

        return TrafficMeter(self._shell.enforcer)

    async def find(self, text: str) -> list[ListedHousehold]:
        """Takes an address, a prefix, or all or part of a name."""
        if address := address_of(first_address(text.strip())):
            return [self._settings.household_at(address)]
        return await asyncio.to_thread(self._settings.households.named, text) if text.strip() else []

    async def answer(self, text: str) -> HouseholdAnswer:
        """A stream's name comes before a household's, so that `airfare why` can take either."""
        if self._shell.relay.session(text):
            return HouseholdAnswer(f"{text} is the name of a stream.")
        if len(found := await self.find(text)) != 1:
            return HouseholdAnswer(choice_words(found), tuple(found[:MAX_FOUND]))
        (household,) = found
        networks = list(map(ip_network, household.prefixes))

        def is_its(address: object) -> bool:
            return address is not None and any(address in network for network in networks)

        own = await self._shell.slices.select(
            lambda each: is_its(address_of(each.stream.to)), self._shell.live_listing()
        )
        session = max(own, key=_importance, default=None)
        setback = self._shell.setbacks.last(is_its)
        to = str(address_of(text.strip().partition("%")[0]) or address_in(household.prefixes[0]))
        kbps, reply = await asyncio.gather(self._measure(household), self._ask_path(session))
        rate = f"is being sent {rate_words(kbps)}" if kbps else "is being sent nothing"
        if kbps is None:
            rate = f"is granted {rate_words(session.grant.kbps)}" if session else "has a rate that cannot be measured"
        borrows = session is not None and session.stream.borrows is not Borrowing.NEVER
        limit = self._limit_words(household, to, kbps, reply, borrows)
        sentence = f"{_title(household)} {rate} from {self._shell.name}, {limit}; {self._setback_words(setback)}."
        if self._shell.relay.in_doubt or not self._shell.relay.lists_all:
            sentence = sentence if session or setback else f"{_title(household)} {rate} from {self._shell.name}."
            sentence += (
                " This relay is waiting for a neighbour, and may have a stalled stream to it that it cannot show."
            )
        path, tail, route = _route(reply, session)
        stream = session.stream.name if session else None
        return HouseholdAnswer(sentence, (household,), route, kbps, stream, path, tail, setback)

    async def _measure(self, household: ListedHousehold) -> float | None:
        is_real = isinstance(self._settings.config.radio, LinuxSettings)
        return await self._meter.kbps(household.prefixes) if is_real else None

    async def _ask_path(self, session: SessionStatus | None) -> Reply:
        if session is None:
            return Reply(Result.UNKNOWN)
        with suppress(TimeoutError):
            async with asyncio.timeout(PATH_S):
                return await self._shell.ask(Explain(session.stream.name))
        return Reply(Result.UNAVAILABLE)

    def _limit_words(self, household: ListedHousehold, to: str, kbps: float | None, reply: Reply, borrows: bool) -> str:
        ceiling, grant, explanation = household.ceiling_kbps, reply.grant, reply.explanation
        if ceiling and kbps and AT_CEILING <= kbps / ceiling < FAR_ABOVE_CEILING and self._shell.status().shapes:
            return f"and is limited by its plan's ceiling of {rate_words(ceiling)}"
        if grant and grant.state is not State.ACTIVE:
            return f"and its stream is {grant.state}"
        if grant and kbps is not None and kbps < SHORT_SHARE * grant.kbps:
            return f"and uses little of its grant of {rate_words(grant.kbps)}, so its sender is idle or loses packets"
        if grant and explanation and explanation.cap and (explanation.next_kbps or 0) > explanation.cap:
            return f"and is limited by its stream's cap of {rate_words(explanation.cap)}"
        if explanation and explanation.next_kbps is None and not borrows:
            return "and has the highest bitrate that its stream asks for"
        if explanation and explanation.limit:
            return _bottleneck_words(explanation.limit, wants_more=explanation.next_kbps is not None)
        if reply.result is not Result.UNKNOWN:
            return "and its path has not said where the bottleneck is"
        if isinstance(hop := self._shell.next_hop(RouteQuery(to)), DeadEnd) and hop is not DeadEnd.LOOKING:
            return f"and has no stream, because relay {self._shell.name} {DEAD_ENDS[hop]}"
        gate, radio = self._shell.gate.status, self._settings.config.radio
        if not (gate and gate.running and isinstance(radio, LinuxSettings)):
            return "and has no stream to show its bottleneck, because no gate runs here"
        quoted = self._shell.gate.price_to(each.packed for each in addresses_in(household.prefixes[0]))
        way = names_on_the_way(ip_address(to), radio, self._settings.households)
        return gate.report.bottleneck_words(household.prefixes[0], way, quoted)

    def _setback_words(self, setback: Setback | None) -> str:
        if setback is None:
            known_s = time.monotonic() - self._shell.setbacks.since
            return f"it has had no refusal or stall in the last {duration_words(known_s)}"
        words = f"its last {setback.kind} was {duration_words(time.time() - setback.at)} ago"
        words += "" if setback.lasted_s is None else f", for {duration_words(setback.lasted_s)}"
        return f"{words}: {cause_words(setback.cause)}" if setback.cause else words


def _importance(session: SessionStatus) -> tuple[bool, float]:
    """A stream that is held up is the likelier reason for a complaint."""
    return session.grant.state is not State.ACTIVE, session.delivered_kbps or session.grant.kbps


def _title(household: ListedHousehold) -> str:
    prefix = household.prefixes[0]
    return household.name if household.name in (prefix, first_address(prefix)) else f"{household.name} ({prefix})"


def choice_words(found: list[ListedHousehold]) -> str:
    if not found:
        return "No listed household has such a name."
    names = "; ".join(map(_title, found[:MAX_NAMED])) + "; and more" * (len(found) > MAX_NAMED)
    return f"{len(found):,} households match, so give an address or more of the name: {names}."


def _bottleneck_words(limit: Cause, *, wants_more: bool) -> str:
    words = f"and is limited at {hop_words(limit)}" if wants_more else f"and its bottleneck is {hop_words(limit)}"
    return f"{words}, in {group_words(limit.group)}" if limit.group and len(limit.group.links) > 1 else words


def _route(reply: Reply, session: SessionStatus | None) -> tuple[tuple[str, ...], str | None, str | None]:
    """Returns the path, its tail, and a sentence that says all that."""
    if (grant := reply.grant) and grant.path:
        ends_early = session and session.stream.match and session.stream.match.ends_early and not grant.tail
        end = f", with no guarantee beyond {grant.path[-1]}" if ends_early else ""
        return grant.path, grant.tail or None, f"Its path is {path_words(grant)}{end}."
    return (), None, None
