"""Lists the base layers that must keep their room, for a caller that is about to take capacity away."""

from collections.abc import Iterable
from typing import NamedTuple

from airfare.protocol.flows.flow import Flow
from airfare.protocol.sessions.accounts import Accounts
from airfare.protocol.sessions.session import SessionPhase


class Base(NamedTuple):
    to: str
    next_hop: str | None  # None while the stream has no way on
    kbps: float


def admitted_bases(home: str, accounts: Accounts, flows: Iterable[Flow]) -> list[Base]:
    """Has one for each stream that starts at this relay or crosses it, whether or not it runs.

    A start or a revision that is still being decided counts too, since it may already have been given its room.
    """
    own = [row.revised_stream for row in accounts.in_doubt.values()]
    for account in accounts:
        own += [
            each.stream for each in (account, account.trial) if each and each.session.phase is not SessionPhase.REFUSED
        ]
        if account.row and account.awaits_new_terms:
            own.append(account.row.revised_stream)
    claims = [((home, each.name), each.to, each.ladder[0][0]) for each in own]
    next_hops = {}
    for flow in flows:
        terms = flow.terms
        if flow.next_hop:
            next_hops[terms.home, terms.name] = flow.next_hop
        if terms.home != home:
            claims.append(((terms.home, terms.name), terms.to, terms.rates[0]))
    bases: dict[tuple[str, str], Base] = {}
    for key, to, kbps in claims:
        if key not in bases or kbps > bases[key].kbps:
            bases[key] = Base(to, next_hops.get(key), kbps)
    return list(bases.values())
