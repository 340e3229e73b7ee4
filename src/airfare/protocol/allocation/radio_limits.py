"""The limits that radios put on upper layers: a brake while a queue surges, and a ceiling at all times.

A ceiling leaves room for headers and for traffic that has no grant. Neither limit takes a base layer.
"""

from collections.abc import Iterable, Mapping

from airfare.model.ladder import MAX_LAYERS
from airfare.protocol.allocation.books import Group, Link, Path, paths_in


def is_over_ceiling(group: Group) -> bool:
    """Whether the layers that senders want may pass the group's ceiling."""
    has_ceiling = any(link.facts.ceiling_kbps for link in group.links)
    return has_ceiling and sum([link.sums.wanted * _ceiling_cost(link) for link in group.links]) > 1


def load_at_ceiling(group: Group) -> float:
    """Returns the load at which the group would reach its ceiling, with the mix of links that it has now."""
    used = sum([link.sums.planned * _ceiling_cost(link) for link in group.links])
    return group.load.planned / used if used else 1


def radio_limits(braking: Iterable[Link], over_ceiling: Iterable[Group]) -> dict[Path, int]:
    """Returns the most layers for each path that a brake or a ceiling applies to. Under a brake, no stream rises."""
    limits: dict[Path, int] = {}
    for link in braking:
        layers = {path: min(max(path.kept, 1), limits.get(path, MAX_LAYERS)) for path in link.paths if path.ceiling}
        _shed(layers, dict.fromkeys(layers, 1), link.facts.brake_kbps or 0)
        limits |= layers
    for group in over_ceiling:
        costs = {link: _ceiling_cost(link) for link in group.links}
        paths = [path for path in paths_in([group]) if path.ceiling]
        shares = {path: share for path in paths if (share := sum([costs.get(link, 0) for link in path.route.links]))}
        most = {path: limits.get(path, path.curve.top) for path in shares}
        asked = {path: max(min(_asked(path), most[path]), 1) for path in shares}
        layers = dict(asked)
        room = _shed(layers, shares, 1)
        for path, share in shares.items():
            kbps, limit = path.curve.kbps, layers[path]
            while limit < most[path] and share * (kbps[limit + 1] - kbps[layers[path]]) <= room:
                limit += 1
            room -= share * (kbps[min(limit, asked[path])] - kbps[layers[path]])
            limits[path] = limit
    return limits


def _asked(path: Path) -> int:
    return min(path.facts.want, path.facts.allowed_elsewhere)


def _shed(layers: dict[Path, int], shares: Mapping[Path, float], room: float) -> float:
    """Takes off the least valuable layers until the rest fit, and returns the room that is left."""
    room += 1e-9 - sum([shares[path] * path.curve.kbps[count] for path, count in layers.items()])
    upper = [(path, number) for path, count in layers.items() for number in range(count, 1, -1)] if room < 0 else []
    upper.sort(key=lambda layer: max(layer[0].curve.slopes[layer[1] :]) / shares[layer[0]])
    for path, number in upper:
        if room >= 0:
            break
        room += shares[path] * (path.curve.kbps[number] - path.curve.kbps[number - 1])
        layers[path] = number - 1
    return room


def _ceiling_cost(link: Link) -> float:
    return 1 / link.facts.ceiling_kbps if link.facts.ceiling_kbps and link.cost else link.cost
