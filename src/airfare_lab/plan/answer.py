"""A forecast in plain words and small tables, which the terminal and the page both show."""

import textwrap
from collections.abc import Sequence
from dataclasses import dataclass

from airfare.model.notes import printable
from airfare.model.stream import MAX_HOPS
from airfare_lab.generate.maps.build import GUESSED_CAPACITIES, GUESSED_GATEWAYS
from airfare_lab.generate.mesh import Mesh, roofs_out_of_reach
from airfare_lab.plan.forecast import HUBS, LISTED, Forecast
from airfare_lab.plan.sharing import QUALITY
from airfare_lab.report import markdown

NOTICED = 1.0  # points of mean quality
OPTIMISM = 0.5  # Simulated relays fall short of the forecast by about this much.
NOTICED_BY_THE_WORST = 5.0
MORE_SERVED, MOST_SERVED = 0.03, 0.9  # shares of the viewers
GUESSED_VIEWERS = "Guessed how many watch at once"
GUESSED_UPLINKS = "Guessed that the internet uplinks are never full"
BIG_GUESSES = {
    GUESSED_VIEWERS: "viewers",
    GUESSED_GATEWAYS: "gateways",
    GUESSED_CAPACITIES: "capacities",
    GUESSED_UPLINKS: "uplinks",
}


@dataclass(frozen=True)
class Section:
    title: str
    paragraphs: Sequence[str]
    table: Sequence[Sequence[str]] = ()  # The first row has the columns' names.

    def __str__(self) -> str:
        blocks = [textwrap.fill(paragraph, 100, break_on_hyphens=False) for paragraph in self.paragraphs]
        table = ["", markdown.table(self.table[0], self.table[1:])] if self.table else []
        return "\n".join([f"## {self.title}", *blocks, *table, ""])


def name_of(mesh: Mesh, roof: str) -> str:
    return printable(mesh.roofs[roof].label or roof)


def answer(mesh: Mesh, found: Forecast) -> list[Section]:
    return [*(section(mesh, found) for section in (_comparison, _upgrades, _relays, _reach)), _assumptions(mesh)]


def _assumptions(mesh: Mesh) -> Section:
    model = (
        "This is a model, in which everyone watches one kind of video, and all go through the nearest gateway. "
        "Its shaper is ideal, since it always knows every capacity and which links interfere. "
        "A gateway of airfare has been given the tree of links, but only relays learn which roofs interfere. "
        "The verdict and the upgrades are for a relay on every roof."
    )
    options = (
        "Say what you know with --viewers, --downloads and --calls, or --history, "
        "and with --gateway, --uplink-mbps, --links, --radio-mbps and --channels."
    )
    return Section("What this assumes", [model, *mesh.notes, options])


def _verdict(found: Forecast) -> str:
    none, shaper, ours = found.unshaped, found.shaped, found.airfare
    if none.quality > QUALITY[-1] - NOTICED:
        return f"No. The mesh has room for {_count(found.evening.viewers, 'viewer')} without any shaping."
    if ours.served - max(none.served, shaper.served) >= MORE_SERVED:
        return (
            f"Yes, if you let it turn viewers away. More want to watch than fit. airfare would keep {ours.served:.0%} "
            f"of them playing without buffering, and a shaper {shaper.served:.0%}."
        )
    if ours.quality - max(none.quality, shaper.quality) >= NOTICED + OPTIMISM:
        return (
            f"Yes. airfare would add {ours.quality - none.quality:.1f} points of quality over no shaping, and "
            f"{ours.quality - shaper.quality:.1f} over a gateway shaper."
        )
    mean, worst, served = ours.quality - none.quality, ours.worst_tenth - none.worst_tenth, ours.served - none.served
    gains = {
        f"add {mean:.1f} points of quality": mean >= NOTICED,
        f"add {worst:.1f} points for the worst tenth of viewers": worst >= NOTICED_BY_THE_WORST,
        f"serve another {served:.0%} of the viewers": served >= MORE_SERVED,
    }
    if noticed := " and ".join(filter(gains.get, gains)):
        return (
            f"Somewhat. airfare would {noticed}. An ideal gateway shaper would do about as well, "
            "so try one first if your links are steady."
        )
    return "Hardly. Capacity limits the picture, and sharing it in another way gains less than a point."


def _comparison(mesh: Mesh, found: Forecast) -> Section:
    outcomes = {"no shaping": found.unshaped, "an ideal gateway shaper": found.shaped}
    outcomes["airfare at the gateways alone"] = found.gateways_alone
    if found.relays:
        outcomes[f"airfare there and at {_count(min(len(found.relays), HUBS), 'hub')}"] = found.with_hubs
    outcomes["airfare"] = found.airfare
    if found.upgrades:
        outcomes[f"airfare, with {_count(len(found.upgrades), 'link')} upgraded"] = found.upgraded
    outcomes = {name: outcome.with_those_cut_off(mesh.connected_share) for name, outcome in outcomes.items()}
    viewers = _count(found.evening.viewers, "viewer") + " at once" + ", besides those cut off" * bool(mesh.cut_off)
    scale = (
        f"With {viewers}. Quality is {QUALITY[0]:.0f} at 0.5 Mbps and "
        f"{QUALITY[-1]:.0f} at 8 Mbps, and buffering counts as 0. A viewer is served if the video never buffers."
    )
    paragraphs = [_verdict(found)]
    if mesh.cut_off:
        paragraphs[:1] = [
            f"{_cut_off_words(mesh)} Repair their links first, or name their gateways with --gateway. "
            f"They have {1 - mesh.connected_share:.1%} of the households, whose viewers count as 0 in the table.",
            f"For the other roofs: {paragraphs[0]}",
        ]
    if found.uplink_share > 0.5:
        paragraphs.append("The internet uplink is the main bottleneck, so upgrade that first.")
    elif found.airfare.served < MOST_SERVED:
        paragraphs.append("The mesh is far too slow for so many viewers, so add capacity first.")
    if found.airfare.served - found.shaped.served >= MORE_SERVED:
        paragraphs.append("Only the origin turns viewers away. A gate shares the airtime among all households.")
    if guessed := [what for note, what in BIG_GUESSES.items() if any(each.startswith(note) for each in mesh.notes)]:
        paragraphs.append(f"This rests on guesses about: {', '.join(guessed)}.")
    rows = [[name, f"{it.quality:.1f}", f"{it.worst_tenth:.1f}", f"{it.served:.1%}"] for name, it in outcomes.items()]
    header = ["with", "mean quality", "worst tenth", "viewers served"]
    if len(found.airfare.downloads_kbps):
        header.append("a download's Mbps")
        rows = [
            [*row, f"{it.downloads_kbps.mean() / 1000:.1f}"] for row, it in zip(rows, outcomes.values(), strict=True)
        ]
    if len(found.airfare.whole_calls):
        header.append("clear calls")
        rows = [[*row, f"{it.whole_calls.mean():.0%}"] for row, it in zip(rows, outcomes.values(), strict=True)]
        scale += " A call is clear if it has 1 Mbps each way and meets no full queue."
    return Section("Would airfare help?", [*paragraphs, scale], [header, *rows])


def _upgrades(mesh: Mesh, found: Forecast) -> Section:
    title = "Links to upgrade first"
    if not found.upgrades:
        return Section(title, ["No single link would improve the picture if it had twice its capacity."])
    rows = [["", "link", "Mbps now", "viewers", "gain"]]
    for rank, upgrade in enumerate(found.upgrades, 1):
        link = found.evening.air.links[upgrade.link]
        ends = f"{name_of(mesh, link.a)} - {name_of(mesh, link.b)}"
        gain = upgrade.gain * mesh.connected_share
        rows.append([str(rank), ends, f"{link.mbps[0][1]:g}", f"{upgrade.viewers:.1f}", f"{gain:+z.2f}"])
    return Section(title, ["Each gain is in mean quality, from doubling that link's speed after those above it."], rows)


def _relays(mesh: Mesh, found: Forecast) -> Section:
    title = "Where the first relays should go"
    gateways = [roof.name for roof in mesh.roofs.values() if roof.gateway]
    gateways.sort(key=lambda roof: -found.gateways.get(roof, 0))
    which = f"{len(gateways):,} gateways, the most congested first" if len(gateways) > 1 else "gateway"
    first = f"Begin with the {which}: {_some(mesh, gateways)}."
    if not found.relays:
        return Section(title, [first, "Further relays would see little more congestion."])
    why = (
        "Unless it is given the tree, a relay counts the plain routers behind it as one link. "
        "Add relays in this order, to see the most congestion directly."
    )
    rows = [["", "roof", "congestion seen so far"], ["", "the gateways", f"{sum(found.gateways.values()):.0%}"]]
    rows += [[mark, name_of(mesh, roof), f"{found.relays[roof]:.0%}"] for roof, mark in relay_marks(found).items()]
    return Section(title, [first, why], rows)


def relay_marks(found: Forecast) -> dict[str, str]:
    return {roof: chr(ord("A") + rank) for rank, roof in enumerate(found.relays)}


def _reach(mesh: Mesh, found: Forecast) -> Section:
    faults = [_cut_off_words(mesh)] if mesh.cut_off else []
    if far := roofs_out_of_reach(mesh):
        faults.append(
            f"Out of reach: {_count(len(far), 'roof')} over {MAX_HOPS} hops from a gateway ({_some(mesh, far)}). "
            "Their video still plays, but airfare cannot manage the last hops, so this forecast flatters them."
        )
    all_is_well = f"Every roof is within {MAX_HOPS} hops of its gateway, so none is out of reach."
    return Section("Reach", faults or [all_is_well])


def _cut_off_words(mesh: Mesh) -> str:
    names = _first_few([printable(roof.label) for roof in mesh.cut_off])
    return f"Cut off: {_count(len(mesh.cut_off), 'roof')} with no working route to a gateway ({names})."


def _count(number: int, noun: str) -> str:
    return f"{number:,} {noun}{'s' * (number != 1)}"


def _some(mesh: Mesh, roofs: Sequence[str]) -> str:
    return _first_few([name_of(mesh, roof) for roof in roofs])


def _first_few(names: Sequence[str]) -> str:
    rest = f" and {len(names) - LISTED:,} more" if len(names) > LISTED else ""
    return ", ".join(names[:LISTED]) + rest
