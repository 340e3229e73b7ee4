"""The scenario of the emulator's busy valley, for the simulator to play too."""

from msgspec.structs import replace

from airfare_lab.generate import generate
from airfare_lab.scenario import Crash, Restart


def busy_valley_with_a_power_cut(relays):
    plan = generate("demo", relays=relays, duration_s=36)
    cut = [fault for site in plan.relays for fault in (Crash(20, site.id), Restart(22, site.id))]
    return replace(plan, events=tuple(sorted([*plan.events, *cut], key=lambda event: event.t)))
