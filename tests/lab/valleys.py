"""A scenario that both the emulator and the simulator play."""

from msgspec.structs import replace

from airfare_lab.generate import generate
from airfare_lab.scenario import Crash, Restart

POWER_BACK_AT = 22


def busy_valley_with_a_power_cut(relays):
    plan = generate("demo", relays=relays, duration_s=36)
    cut = [fault for site in plan.relays for fault in (Crash(20, site.id), Restart(POWER_BACK_AT, site.id))]
    return replace(plan, events=tuple(sorted([*plan.events, *cut], key=lambda event: event.t)))
