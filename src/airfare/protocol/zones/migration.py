"""What earlier releases saved about their links and their refusals, and nothing reads any more."""

from airfare.protocol.disk import Disk

_SEATS = "base loads", "base loads out of range"
_RETIRED = *_SEATS, "busy links", "channels", "partners", "tags", "upstream neighbours"
_RETIRED_PREFIXES = "partners/", "refused/"


def has_old_seats(disk: Disk) -> bool:
    """Whether streams had seats when an earlier release stopped. Its figures do not say on which links."""
    return any(key in disk.image for key in _SEATS)


def delete_old_keys(disk: Disk) -> None:
    for key in [key for key in disk.image if key in _RETIRED or key.startswith(_RETIRED_PREFIXES)]:
        disk.put(key, None)
