"""Turns grants, causes and explanations into plain sentences for an operator."""

from itertools import pairwise

from airfare.model.stream import (
    MAX_CHANNEL,
    MAX_HOPS,
    MAX_STREAMS,
    Cause,
    DeadEnd,
    Explanation,
    Grant,
    GroupStatus,
    Reply,
    Result,
    State,
    Why,
)

MAX_LINKS_NAMED = 6
SHORT_SHARE = 0.5  # a stream that delivers less than this share of its grant gets a remark
WHYS = {
    Why.FULL: "the base layers do not all fit",
    Why.LIMITED: "a group holds it to its layer",
    Why.UNREACHABLE: "its path is broken or silent",
    Why.RESTARTED: "its home has restarted or was paused, and is finding its path again",
    Why.CANCELLED: "it was stopped before it was admitted",
    Why.ABANDONED: "no sender was following it",
    Why.LOST: "its home lost a change with its disk, and no replica that has the change came back",
    Why.TOO_MANY: f"its home already has {MAX_STREAMS:,} streams, which is the limit",
    Why.BUSY: "a relay is too busy, or the mesh has yet to decide",
    Why.OVERRIDDEN: "a stream from before --trust-disk takes no new cap (stop it, and start one with a new name)",
    Why.ONE_DISK: "its home has no neighbour to keep a copy (set second_data_dir or one_disk in its relay.toml)",
}
NO_ROUTE_ADVICE = f"check its address, and that it is 1 to {MAX_HOPS} hops away, with a running relay at each hop"
DEAD_ENDS = {
    DeadEnd.NO_ROUTE: "has no route to the destination (check its address, and `ip route` there)",
    DeadEnd.NO_RELAY: "hears no relay at the next router on the way, and finds no way past it (run `airfare doctor`)",
    DeadEnd.TOO_FAR: f"is at least as far as a stream can go, which is {MAX_HOPS} hops, or 1.44 s one way",
    DeadEnd.LOOP: "routes the destination back to a relay that the stream has crossed",
    DeadEnd.LOCAL: "reaches the destination without crossing a mesh link, so there is no airtime to reserve",
    DeadEnd.NO_CAPACITY: (
        "does not know what its link through routers with no relay carries "
        "(give `mbps` to that interface, or to the link in `radio.plain_links`)"
    ),
    DeadEnd.UNLISTED: (
        "cannot tell an address on the internet from one of the mesh that is cut off "
        "(list the mesh's public prefixes in its `radio.mesh_prefixes`, or give `[]` if there are none)"
    ),
    DeadEnd.UNSHAPED: (
        "cannot shape or count the stream's packets, as under flow offloading or without CAP_NET_ADMIN "
        "(its log says why, and with `observe_only = true` it needs only to count them)"
    ),
    DeadEnd.LOOKING: "is still finding out where the route leads",
    DeadEnd.MULTIPATH: (
        "cannot tell which of several routes the packets will take (multipath, source-specific, or see `ip rule`)"
    ),
}
RESULTS = {
    Result.REFUSED: "was refused",
    Result.UNKNOWN: "is not a stream of this relay",
    Result.INVALID: "cannot be capped below its base layer",
    Result.CONFLICT: "is already the name of a different stream",
    Result.UNAVAILABLE: "has no definite answer yet",
    Result.NUMBERED: "must be asked for again, with a number",
}


def reply_words(name: str, reply: Reply) -> str:
    if reply.grant is not None and reply.result not in RESULTS:
        return f"{name} is {grant_words(reply.grant)}"
    outcome = f"{name} {RESULTS.get(reply.result, 'has been stopped')}"
    if reply.waits_for:
        return f"{outcome}: its home waits for the disks of {', '.join(reply.waits_for)}"
    booked = f". Room on its way is kept for the booking {reply.booking}" if reply.booking else ""
    return f"{outcome}: {cause_words(reply.cause)}{booked}" if reply.cause else outcome


def grant_words(grant: Grant) -> str:
    if grant.state is State.ACTIVE:
        return f"active at {grant.kbps:g} kbps, on {path_words(grant)}"
    if grant.in_doubt:
        return "stalled: its home waits for a neighbour that may know of a later cap or stop"
    if grant.kbps and grant.cause:
        return f"stalled, and tried at {grant.kbps:g} kbps: relay {grant.cause.relay} has not seen its packets arrive"
    return f"{grant.state}: {cause_words(grant.cause)}" if grant.cause else grant.state


def path_words(grant: Grant) -> str:
    words = " > ".join(grant.path)
    ways = [f"from {a} to {b}" for a, b in pairwise(grant.path) if a in (grant.gaps or ())]
    ways += [f"beyond {grant.path[-1]} ({way})" for way in (grant.tail, grant.beyond) if way]
    return f"{words}, with no relay and no guarantee {' or '.join(ways)}" if ways else words


def rate_words(kbps: float) -> str:
    return f"{round(kbps / 1000, 1):g} Mbps" if kbps >= 1000 else f"{kbps:.0f} kbps"


def duration_words(seconds: float) -> str:
    size, unit = next(
        (each for each in ((86_400, "days"), (3600, "h"), (60, "min")) if seconds >= 2 * each[0]), (1, "s")
    )
    return f"{max(round(seconds / size), 1)} {unit}"


def cause_words(cause: Cause) -> str:
    if isinstance(cause.dead_end, DeadEnd):
        return f"relay {cause.relay} {DEAD_ENDS[cause.dead_end]}"
    if cause.why is Why.UNREACHABLE and cause.relay and not cause.next_hop:
        return f"relay {cause.relay} has no route to the destination ({NO_ROUTE_ADVICE})"
    if cause.why is Why.RESTARTED and not cause.relay:
        return "it waited through a long outage of its home, which cannot tell whether it was stopped"
    if cause.why is Why.TOO_MANY and cause.relay:
        return f"relay {cause.relay} has as many streams as its slow processor can cut in time"
    words = f"{WHYS[cause.why]} at {hop_words(cause)}" if cause.relay else WHYS[cause.why]
    return f"{words}, in {group_words(cause.group)}" if cause.group else words


def group_words(group: GroupStatus) -> str:
    links = ", ".join(f"{a} > {b}" for a, b in group.links[:MAX_LINKS_NAMED])
    more = " and more" if len(group.links) > MAX_LINKS_NAMED else ""
    medium = "a wire" if group.channel > MAX_CHANNEL else f"channel {group.channel}"
    return f"the group of {links}{more} on {medium} (load {group.load:.0%}, price {group.price:.3g})"


def explanation_words(grant: Grant, explanation: Explanation | None) -> list[str]:
    """Returns the sentences that `airfare why` prints about a stream's state and what limits it."""
    sentences = [f"{grant.stream} is {grant_words(grant)}."]
    if grant.state is State.PREEMPTED:
        return [*sentences, "It is still admitted, and comes back by itself once its base layer fits."]
    if explanation is None or grant.state is not State.ACTIVE:
        return sentences
    if explanation.next_kbps is None or explanation.next_value is None:
        return [*sentences, "That is the top of its ladder." if explanation.cap is None else _cap_words(explanation)]
    if explanation.cap is not None and explanation.next_kbps > explanation.cap:
        return [*sentences, _cap_words(explanation)]
    extra_mbps = (explanation.next_kbps - grant.kbps) / 1000
    cost, gain = explanation.path_price * extra_mbps, explanation.next_value * extra_mbps
    verdict = "Other streams gain more from that air." if gain < cost else "It is worth that, and is waiting for room."
    return [
        *sentences,
        _limit_words(explanation.limit),
        *_learned_words(explanation.limit),
        f"The next layer, {explanation.next_kbps:g} kbps, would cost {cost:.3g} and add {gain:.3g} of utility"
        f" (the path's price is {explanation.path_price:.3g} a Mbps).",
        verdict,
    ]


def delivery_words(grant: Grant, delivered_kbps: float | None) -> list[str]:
    if delivered_kbps is None or grant.state is not State.ACTIVE:
        return []
    delivered = f"{delivered_kbps:.0f} kbps are being delivered"
    if delivered_kbps >= SHORT_SHARE * grant.kbps:
        return [f"{delivered}."]
    return [f"Only {delivered}: either its sender has no more to send, or its packets are lost on the way."]


def _cap_words(explanation: Explanation) -> str:
    return f"That is the highest layer that its sender's cap of {explanation.cap:g} kbps allows."


def _limit_words(limit: Cause | None) -> str:
    if limit is None:
        return "Its path did not say which hop limits it."
    where = f"It is limited at {hop_words(limit)}"
    return f"{where}, by {group_words(limit.group)}." if limit.group else f"{where}."


def _learned_words(limit: Cause | None) -> list[str]:
    if limit is None or limit.learned is None:
        return []
    mbps, guess_mbps = limit.learned.kbps / 1000, limit.learned.guess_kbps / 1000
    return [f"That hop is taken to carry {mbps:.3g} Mbps, learned from a first guess of {guess_mbps:.3g}."]


def hop_words(cause: Cause) -> str:
    return (
        f"the hop {cause.relay} > {cause.next_hop}"
        if cause.next_hop not in (None, cause.relay)
        else f"relay {cause.relay}"
    )
