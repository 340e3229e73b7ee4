"""Draws an evening from a seed: the sectors, what each household does, and what happens to the radios."""

import random
from dataclasses import dataclass

CALL_MBPS = 0.9  # each way. Every evening leaves each household at least this much, even in its fade
UPWARD_SHARE = 1 / 3  # of a link's rate toward the households
PHASES_S = {"start": 24, "dry": 45, "fade": 45, "clear": 15, "upload": 30, "silences": 24, "detour": 15}
SILENCE_S, SILENCE_EVERY_S = 1, 12
DETOUR_S = 0.03


@dataclass(frozen=True)
class Link:
    name: str
    parent: str
    mbps: float  # of frames, toward the households
    faded_mbps: float | None = None
    number: int = 0  # of a sector, whose households are in 10.64.NUMBER.0/24
    roles: tuple[str, ...] = ()  # each is ROLE@ADDRESS, or ROLE@ADDRESS@PARAMETER

    @property
    def addresses(self) -> list[str]:
        return sorted({role.split("@")[1] for role in self.roles})


def draw_links(seed: int) -> list[Link]:
    """The sector n1 fades by itself, and s1 and s2 with their tower. All else happens in n2."""
    draw = random.Random(seed)
    n1, n2, s1, s2 = (_draw_sector(draw, name, n) for n, name in enumerate(("n1", "n2", "s1", "s2"), 1))
    south_mbps = 0.75 * (s1.mbps + s2.mbps)
    north, south = Link("north", "gateway", 1.5 * (n1.mbps + n2.mbps)), Link("south", "gateway", south_mbps)
    return [north, Link(south.name, south.parent, south_mbps, 0.6 * south_mbps), n1, n2, s1, s2]


def _draw_sector(draw: random.Random, name: str, number: int) -> Link:
    """In n2 and s2 a second call comes from a household that downloads. In n2 that one also uploads."""
    uses = [f"play@{{}}@{draw.choice([2, 2, 4])}" for _ in range(draw.randint(3, 6))]
    uses += ["call@{}", "browse@{}"]
    uses += [f"download@{{}}@{draw.choice([1, 4, 8])}" for _ in range(draw.randint(1, 2))]
    addresses = [f"10.64.{number}.{11 + place}" for place in range(len(uses))]
    roles = [use.format(address) for use, address in zip(uses, addresses, strict=True)]
    roles += [f"call@{addresses[-1]}"] * (name in ("n2", "s2"))
    mbps = round(draw.uniform(2.7, 3.1) * len(uses), 1)
    tower = "north" if name.startswith("n") else "south"
    return Link(name, tower, mbps, 0.4 * mbps if name == "n1" else None, number, tuple(roles))
