"""Decides how urgently a change to a flow must be sent to the hop upstream or downstream."""

from airfare.protocol.flows.flow import Flow
from airfare.protocol.flows.messages import Ask, Offer
from airfare.protocol.transport.feed import Urgency
from airfare.protocol.wire import Obstacle, Standing


def offer_urgency(old: Offer | None, new: Offer, flow: Flow) -> Urgency:
    if old is None:
        return Urgency.PROMPT
    promised = min(flow.promise.layers, len(flow.terms.rates))
    is_cut = new.limit < min(promised, old.limit) or new.thin_to < min(promised, old.thin_to)
    is_stopped = promised and new.obstacle >= Obstacle.REFUSED and new.obstacle > old.obstacle
    if is_cut or is_stopped:
        return Urgency.URGENT
    if (new.obstacle, new.moved, new.thin_to) != (old.obstacle, old.moved, old.thin_to) or new.warned > old.warned:
        return Urgency.PROMPT
    if (new.reserved, new.allowed, new.cause, new.tolls) != (old.reserved, old.allowed, old.cause, old.tolls):
        return Urgency.SOON if flow.wish.sending else Urgency.PROMPT
    return Urgency.LAZY


def ask_urgency(old: Ask | None, new: Ask, flow: Flow, *, has_company: bool) -> Urgency:
    """`has_company` says whether the relay carries other flows."""
    if old is None or new.obstacle != old.obstacle:
        return Urgency.PROMPT
    was, now = old.wish, new.wish
    if was.standing < Standing.ADMITTED <= now.standing and flow.further and flow.further.obstacle is Obstacle.REFUSED:
        return Urgency.URGENT  # That refusal came too late, and a preemption waits for this news.
    is_admitted = was.standing < Standing.ADMITTED <= now.standing
    if flow.contact_is_further:
        if is_admitted and has_company:
            return Urgency.PROMPT  # Refusals of other starts wait for this.
        is_idle = now.standing is Standing.APPLYING or not now.layers
        if is_idle and old.promise and (not new.promise or new.version != old.version):
            return Urgency.PROMPT  # It gives its reservation back, for which other streams wait.
        is_only_a_price = (new.version, new.promise, now, new.allowed) == (old.version, old.promise, was, old.allowed)
        return Urgency.LAZY if is_only_a_price and new.tolls == old.tolls else Urgency.SOON
    return Urgency.SOON if is_admitted or new.promise < old.promise or now.sending != was.sending else Urgency.LAZY
