"""Made-up minutes, and a way to read them back."""

import asyncio

from airfare.history.reader import Reader
from airfare.history.settings import DAY, MINUTE, HistorySettings
from airfare.history.sums import DOWN, Figure, Subject, Sums
from airfare.history.writer import Minute
from airfare.model.history import Kind

MIDNIGHT = 20_000 * DAY
USUAL = HistorySettings()
MILL = Subject(Kind.HOUSEHOLD, "10.64.7.0/24")
NORTH = Subject(Kind.LINK, "north")


def household(name, mbps, held_s=0, by="north", seconds=MINUTE):
    sums = Sums(name)
    sums.figures[DOWN + Figure.MBIT] = mbps * seconds
    if held_s:
        sums.figures[DOWN + Figure.CONGESTED_S] = held_s
        sums.figures[DOWN + Figure.CONGESTED_MBIT] = mbps * held_s
        sums.causes[DOWN, by] = held_s
    return sums


def link(name, mbps, full_s=0, households=5, gain=1.0):
    sums = household(name, mbps, full_s)
    sums.causes.clear()
    sums.figures[DOWN + Figure.LIMITED_S], sums.figures[DOWN + Figure.LIMIT_MBIT] = MINUTE, mbps * MINUTE
    sums.figures[DOWN + Figure.HOUSEHOLD_S] = households * full_s
    sums.figures[DOWN + Figure.GAIN_MBIT] = gain * mbps * full_s
    return sums


def minute(number, mbps=2.0, held_s=0, seconds=MINUTE, first=MIDNIGHT):
    sums = {MILL: household("the mill", mbps, held_s, seconds=seconds), NORTH: link("north", 5 * mbps, held_s)}
    return Minute(first + MINUTE * number, seconds, sums)


def series(path, span_s, subject=MILL, since=0, until=2 * MIDNIGHT):
    return asyncio.run(Reader().series(path, subject, span_s, since, until))
