"""Takes an evening's crowd from the gates' history."""

from collections import defaultdict
from collections.abc import Sequence
from datetime import datetime

from airfare.model.history import BusiestHour
from airfare_lab.generate.mesh import Mesh
from airfare_lab.plan.evening import Crowd


def crowd_of(mesh: Mesh, hours: Sequence[BusiestHour]) -> tuple[Crowd, str]:
    """Also returns a note on it. The users of a link sit at the roof that has its name, and others anywhere."""
    demands = [(name, demand) for hour in hours for name, demand in hour.links.items()]
    roofs = {roof.label or roof.name: roof for roof in mesh.roofs.values() if not roof.gateway}
    users: dict[str | None, float] = defaultdict(float)
    for name, demand in demands:
        users[name if name in roofs else None] += demand.viewers + demand.calls + demand.downloads
    total = sum(users.values())
    households = sum(roof.households for roof in roofs.values())
    seats = {roof.name: users[name] + users[None] * roof.households / households for name, roof in roofs.items()}
    crowd = Crowd(
        max(round(sum(demand.viewers for _, demand in demands)), 1),
        round(sum(demand.calls for _, demand in demands)),
        round(sum(demand.downloads for _, demand in demands)),
        seats if total else None,
    )
    placed = 1 - users[None] / total if total else 0
    return crowd, (
        f"The busiest hour in the history began on {datetime.fromtimestamp(hours[0].at):%a %d %b at %H:%M}. "
        f"Viewers: {crowd.viewers:,}; downloads: {crowd.downloads:,}; calls: {crowd.calls:,}. "
        f"{placed:.0%} of them were on links that have the name of a roof, and the rest are spread over all roofs."
    )
