"""The one definition of a relay's health, which `/healthz`, the metrics, `doctor` and the map all report."""

from airfare.model.status import RelayStatus

SHORT_OF_PROCESSOR = "short of processor time, so its streams run on, but starts and raises wait"
TOO_SLOW = "its processor is too slow to cut more than {} streams in time, so it refuses further starts"
ONE_DISK = "it has no neighbour and no second_data_dir, so it takes no start, cap or stop unless one_disk is set"


def trouble_of(status: RelayStatus) -> str | None:
    """Returns why a relay whose disk works is unhealthy, or None if it is healthy."""
    if status.name in status.radio.duplicate_names:
        return "another relay has the same name"
    for name in status.duplicate_names:
        return f"two relays are named {name}"
    if status.unreadable:
        return f"it cannot understand {', '.join(status.unreadable)}, and leaves a share of the air for them"
    works_alone = status.ready and not status.neighbours and any(link.is_tail for link in status.radio.surveyed_links)
    if not (works_alone or any(status.neighbours.values())):
        return "no neighbour answers, and it needs one to keep a copy of its streams"
    if status.needs_a_second_disk:
        return ONE_DISK
    if not status.ready:
        return "catching up with its replicas"
    if status.missing_voters:
        return f"it cannot save changes to its streams without {', '.join(status.missing_voters)}"
    if status.in_doubt:
        return "some streams wait for a neighbour that may know of a later stop or cap"
    if status.unread:
        return unheard(status)
    if not status.takes_starts:
        return TOO_SLOW.format(status.most_streams)
    return SHORT_OF_PROCESSOR if status.short_of_processor else None


def unheard(status: RelayStatus) -> str:
    return f"it has not heard {', '.join(status.unread)}, so listings and starts without new_name may get 503"
