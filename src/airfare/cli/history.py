"""`airfare worst`, and the answer of `airfare why --at`: a gate's history in words."""

import time
from datetime import datetime
from statistics import median
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from airfare.calls import HOME, AsJson, Home, Token, call, fail
from airfare.cli.times import EXAMPLES, parse_time, span_words
from airfare.history.settings import DAY, HOUR
from airfare.model.history import OWN_RADIO, Period, Series, Sufferer, Use, Worst
from airfare.model.words import duration_words, rate_words

if TYPE_CHECKING:
    from airfare.client import Client

AROUND_S = 6 * HOUR  # each way, in which the ends of a spell are looked for
FADED = 0.8  # of a link's usual capacity
LEAST_GAIN = 0.02  # of what a link carried while it was full


def why_then(who: str, when: str, relay: str, token: str | None, as_json: bool) -> None:
    try:
        at = parse_time(when, datetime.now()).timestamp()
    except (ValueError, OverflowError):
        fail(f"--at: expected a time such as {EXAMPLES}")
    if at > time.time():
        fail(f"--at: {when} is still to come")

    async def ask(client: "Client") -> tuple[Series, Series | None]:
        household = await client.household_history(who, at, at + 1)
        name = household.periods[0].worse.limited_by if household.periods else None
        return household, await _link_around(client, name, at, household.span_s) if name else None

    household, link = call(relay, token, ask)
    if as_json:
        typer.echo(msgspec.json.encode({"household": household, "link": link}))
    elif household.periods:
        typer.echo("\n".join(_household_words(household, link)))
    else:
        typer.echo(f"Nothing is recorded for {datetime.fromtimestamp(at):%a %d %b %Y %H:%M}. No gate ran here then, or")
        typer.echo("that time is no longer kept. The present minute is recorded when it ends.")
    raise typer.Exit(int(not household.periods))


def worst(
    days: Annotated[float, typer.Option(min=0.001, max=3660, help="How far to look back.")] = 7,
    count: Annotated[int, typer.Option(min=1, max=100, help="How many links and households to list.")] = 10,
    relay: Home = HOME,
    token: Token = None,
    as_json: AsJson = False,
) -> None:
    """Rank the links and households that were congested most, and say what doubling each link would have gained."""

    async def ask(client: "Client") -> tuple[Worst, list[Series]]:
        found = await client.worst(time.time() - days * DAY, count)
        links = [] if as_json else found.links
        return found, [await _link_around(client, each.key, each.worst_at, found.span_s) for each in links]

    found, surroundings = call(relay, token, ask)
    if as_json:
        typer.echo(msgspec.json.encode(found))
        return
    recorded = f"In {duration_words(found.seconds)} of history" if found.seconds else "In no history at all"
    typer.echo(f"{recorded}, these links were full for longest:" if found.links else f"{recorded}, no link was full.")
    for place, (link, around) in enumerate(zip(found.links, surroundings, strict=True), 1):
        typer.echo(f"\n{place:2}. {link.name}")
        for sentence in _link_words(link, around, found.span_s):
            typer.echo(f"    {sentence}")
    if found.households:
        typer.echo("\nThese households were held back for longest:\n")
    for place, household in enumerate(found.households, 1):
        title = household.name if household.name == household.key else f"{household.name} ({household.key})"
        typer.echo(f"{place:2}. {title}: {_held_words(household.total)}.")


async def _link_around(client: "Client", name: str, at: float, span_s: int) -> Series:
    return await client.link_history(name, at - max(AROUND_S, span_s), at + span_s + max(AROUND_S, span_s))


def _household_words(household: Series, link: Series | None) -> list[str]:
    (period,) = household.periods
    when = span_words(period.at, period.at + household.span_s)
    rates = f"received {rate_words(period.down.kbps)} and sent {rate_words(period.up.kbps)}"
    sentences = [f"{household.name} {rates} on average, {when}."]
    if period.worse.congested_s:
        sentences.append(f"It was held back {_held_words(period)}.")
    for use, way in (period.down, "downloads"), (period.up, "uploads"):
        if use.at_plan_s and use.limit_kbps:
            plan = f"its plan of {rate_words(use.limit_kbps)}"
            sentences.append(f"For {duration_words(use.at_plan_s)}, its {way} used all of {plan}.")
    if len(sentences) == 1:
        sentences.append("Neither a full link nor its plan held it back.")
    if link and (spell := _worst_spell_words(link, period.at, household.span_s, upward=period.worse is period.up)):
        sentences.append(f"That link was full {spell}.")
    return sentences + _probe_words(period)


def _held_words(period: Period) -> str:
    use, uploads = period.worse, " in its uploads" * (period.worse is period.up)
    by = f", by {'the link ' * (use.limited_by != OWN_RADIO)}{use.limited_by}" if use.limited_by else ""
    return f"for {duration_words(use.congested_s)}{uploads}, at a share of {rate_words(use.congested_kbps or 0)}{by}"


def _link_words(link: Sufferer, around: Series, span_s: int) -> list[str]:
    total, use = link.total, link.total.worse
    upward, households = use is total.up, max(round(use.households), 1)
    sharers = "1 busy household" if households == 1 else f"{households:,} busy households"
    sentences = [f"It was full{' of uploads' * upward} for {duration_words(use.congested_s)}, with {sharers}."]
    if spell := _worst_spell_words(around, link.worst_at, span_s, upward=upward):
        sentences.append(f"Its worst spell was {spell}.")
    return [*sentences, _gain_words(use, total.seconds), *_probe_words(total)]


def _worst_spell_words(link: Series, since: float, seconds: float, *, upward: bool) -> str:
    """Of the spell around the period in that time in which the link had least for each household."""

    def use(period: Period) -> Use:
        return period.up if upward else period.down

    def is_full(period: Period) -> bool:
        return bool(use(period).congested_s and use(period).congested_kbps)

    def kbps(period: Period) -> float:
        return use(period).congested_kbps or 0

    full = [each for each in link.periods if since - link.span_s < each.at < since + seconds and is_full(each)]
    if not full:
        return ""
    worst = min(full, key=lambda each: kbps(each) / max(use(each).households, 1))
    usual_kbps = max(
        use(each).limit_kbps or 0 for each in link.periods if each.at <= worst.at
    )  # Later, it may be upgraded.

    def has_faded(period: Period) -> bool:
        return (use(period).limit_kbps or usual_kbps) < FADED * usual_kbps

    spell = link.spell_around(worst, lambda each: is_full(each) and has_faded(each) == has_faded(worst))
    if has_faded(worst):
        faded_kbps = median(use(each).limit_kbps or 0 for each in spell)
        # A period's figure is a mean, so even the best can be under what the link usually has.
        state = f"had faded to a mean of {rate_words(faded_kbps)}, from at least {rate_words(usual_kbps)}"
    else:
        rate = rate_words(median(map(kbps, spell)))
        state = f"could carry {rate}" if usual_kbps else f"carried {rate} for those that it held back"
    return f"{span_words(spell[0].at, spell[-1].at + link.span_s)}, when it {state}"


def _gain_words(use: Use, seconds: float) -> str:
    gain_kbit, carried_kbit = use.gain_kbps * seconds, (use.congested_kbps or 0) * use.congested_s
    if gain_kbit <= LEAST_GAIN * carried_kbit or not carried_kbit:
        return "Doubling it would have gained nothing, because other links on the way were full too."
    size = f"{gain_kbit / 8e6:,.1f} GB" if gain_kbit >= 8e6 else f"{gain_kbit / 8e3:,.0f} MB"
    return f"Doubling it would have given them up to {gain_kbit / carried_kbit:.0%} more while it was full, or {size}."


def _probe_words(period: Period) -> list[str]:
    if period.round_trip_ms is None:
        return []
    return [f"The gate's pings took {period.round_trip_ms:,.3g} ms, and {period.loss or 0:.1%} of them were lost."]
