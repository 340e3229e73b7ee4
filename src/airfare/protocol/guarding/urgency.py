"""Decides how urgently a change to a flow must be sent to the hop upstream or downstream."""

from airfare.protocol.transport.feed import Urgency
from airfare.protocol.wire import NO_LIMIT, Ask, Obstacle, Offer, Standing


def offer_urgency(old: Offer | None, new: Offer, promised: int, sending: bool) -> Urgency:
    if old and (promised or old.suspicions != new.suspicions):
        if old.suspicions & ~new.suspicions:
            return Urgency.SURE  # losing the withdrawal of a suspicion would stall a healthy stream
        is_cut = new.limit.layers < min(promised, old.limit.layers)
        if is_cut or (new.obstacle.stops_stream and not old.obstacle.stops_stream) or new.suspicions > old.suspicions:
            return Urgency.URGENT
        if promised and new.obstacle is Obstacle.REFUSED and old.obstacle is not Obstacle.REFUSED:
            return Urgency.URGENT  # a fade has taken the room of a start that its home is about to admit
    if old is None or (new.obstacle, new.moved) != (old.obstacle, old.moved) or new.warned > old.warned:
        return Urgency.PROMPT
    if (new.reserved, new.limit.layers, new.cause) != (old.reserved, old.limit.layers, old.cause):
        return Urgency.SOON if sending else Urgency.PROMPT
    return Urgency.LAZY


def ask_urgency(old: Ask | None, new: Ask, further: Offer | None) -> Urgency:
    is_admitted = old and old.wish.standing < Standing.NEW <= new.wish.standing
    if is_admitted and further and further.obstacle is Obstacle.REFUSED:
        return Urgency.URGENT  # that refusal came too late, and a preemption waits for this news
    if old is None or new.obstacle != old.obstacle:
        return Urgency.PROMPT
    was, now = old.wish, new.wish
    further_on = (further.limit if further else NO_LIMIT).layers
    if min(now.want, new.limit.layers, further_on) != min(was.want, old.limit.layers, further_on):
        return Urgency.SOON if now.sending else Urgency.PROMPT
    frees_air = new.version != old.version or new.ceiling < old.ceiling
    flags_changed = (now.standing, now.sending, now.explain) != (was.standing, was.sending, was.explain)
    return Urgency.SOON if frees_air or flags_changed or now.dealt != was.dealt else Urgency.LAZY
