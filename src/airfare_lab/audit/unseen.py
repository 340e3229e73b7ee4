"""When a start may have to wait, because its guards cannot see the seats at a relay that they hear.

Such a wait breaks `answer` all the same. This only tells it apart from a wait that has no such reason.
"""

from airfare_lab.audit.admission import MEMORY_S, ROOMY, SEAT_S
from airfare_lab.audit.air import Path
from airfare_lab.audit.bases import BaseLoads
from airfare_lab.audit.load import GRACE_S
from airfare_lab.audit.run import CEILING, Run
from airfare_lab.audit.signal import NEVER, Signal, Span, combine, greatest, total
from airfare_lab.audit.streams import History

BACK_S = SEAT_S + 3  # a relay's seats count for this long after it is back


def lacks_room_beside_the_unseen(run: Run, bases: BaseLoads, stream: History) -> Signal:
    """When a start does not fit in what is left for it, if each absent relay near a link keeps its share or more."""
    span = stream.opening.sent - MEMORY_S, min(stream.opening.answered, run.duration_s)
    room = ROOMY - bases.at_the_worst(stream, span, bases.rivals(stream, span))
    return greatest(
        routed & (_unseen(run, bases, path[hop : hop + 2], span) > max(room, 0))
        for path, routed in stream.route.paths.items()
        for hop in range(len(path) - 1)
    )


def _unseen(run: Run, bases: BaseLoads, ends: Path, span: Span) -> Signal:
    """The airtime that a link leaves for the relays that are silent to its ends, or are just back."""
    air = run.air
    channel = air.links[air.hops(ends)[0]].channel
    silent = dict.fromkeys(ends, NEVER)
    strangers = []  # when a relay has been silent ever since it came into range, and so may have all the airtime
    for end in ends:
        for other, in_range in air.in_range(end, channel):
            mute = in_range.highest(GRACE_S) & ~air.in_touch(end, other)
            silent[other] = silent.get(other, NEVER) | mute
            for begin, until in mute.spans():
                if not in_range.always(begin - GRACE_S, begin):
                    strangers.append(Signal.during(begin, until))
    sides = total([Signal.of(1), *(when for relay, when in silent.items() if relay not in ends)])
    share = combine(lambda count: CEILING / count, sides)
    parts = [greatest(strangers)]
    for relay, when in silent.items():
        if (lately := (when | ~air.running[relay]).highest(BACK_S)).ever(*span):
            since = min(begin for begin, end in lately.spans() if end >= span[0]) - MEMORY_S - SEAT_S
            had = Signal.of(bases.most_budgeted_at(relay, channel, (since, span[1])))
            parts.append(lately * had if relay in ends else greatest([lately * had, when * share]))
    return total(parts)
