"""What a seed stands for: the links' speeds, what each household does and when, and the faults.

internet - town - ridge -+- farm
                         +- mill
"""

import random
from enum import StrEnum, auto
from itertools import pairwise
from typing import NamedTuple

from airfare_lab.packets.script import Trunk

GATEWAY, HUB, VILLAGES = "town", "ridge", ("farm", "mill")
SILENCE_EVERY_S = 12  # Between some faults, a link falls silent for a second this often.


class Use(StrEnum):
    FILM = auto()
    DOWNLOAD = auto()
    UPLOAD = auto()


class Trouble(StrEnum):
    SIGTERM = auto()
    SIGKILL = auto()
    SIGSTOP = auto()
    FLUSH = auto()  # of the firewall
    FADE = auto()
    OUTAGE = auto()


class Home(NamedTuple):
    at: str
    use: Use
    spells: list[range]  # the seconds in which it is busy
    film_kbps: int
    segment_s: int


class Fault(NamedTuple):
    seconds: range
    trouble: Trouble
    rooftop: str
    program: str  # that gets the signal
    trunk: Trunk  # with its speed in a fade

    def __str__(self):
        link, process = "-".join(self.trunk.between), f"{self.rooftop}'s {self.program}"
        places = {Trouble.FLUSH: self.rooftop, Trouble.OUTAGE: link, Trouble.FADE: f"{link} to {self.trunk.mbps} Mbps"}
        return f"{self.seconds.start} to {self.seconds.stop} s: {self.trouble} of {places.get(self.trouble, process)}"


class Story(NamedTuple):
    seconds: int
    trunks: list[Trunk]
    homes: list[Home]
    faults: list[Fault]
    callers: list[int]  # the numbers of the households that also call, in both directions and all the time


def story_of(seed, seconds):
    chance = random.Random(seed)

    def spells(lengths_s, gaps_s):
        found, at = [], chance.randint(*gaps_s)
        while (end := at + chance.randint(*lengths_s)) < seconds:
            found.append(range(at, end))
            at = end + chance.randint(*gaps_s)
        return [*found, range(min(at, seconds), seconds)]

    def home(trunk, use):
        film_kbps = round(1000 * trunk.mbps * chance.uniform(0.08, 0.3))
        return Home(trunk.between[1], use, spells((60, 200), (2, 40)), film_kbps, chance.choice((1, 2, 4, 6)))

    def fault(spell):
        trouble, trunk = chance.choice(list(Trouble)), chance.choice(trunks)
        rooftop = chance.choice((GATEWAY, GATEWAY, HUB, *VILLAGES))
        program = "relay" if rooftop == HUB else chance.choice(("relay", "relay", "gate"))
        rooftop = GATEWAY if program == "gate" and trouble is not Trouble.FLUSH else rooftop  # No other has a gate.
        faded = Trunk(trunk.between, round(trunk.mbps * chance.uniform(0.2, 0.7), 1))
        return Fault(spell[:8] if trouble is Trouble.OUTAGE else spell, trouble, rooftop, program, faded)

    branches = [Trunk((HUB, village), chance.choice((6, 10, 20, 30))) for village in VILLAGES]
    trunks = [Trunk((GATEWAY, HUB), chance.choice((25, 40, 60))), *branches]
    uses = Use.FILM, Use.DOWNLOAD, Use.UPLOAD
    homes = [home(trunk, use) for trunk in branches for use in (*uses, chance.choice(uses))]
    faults = [fault(spell) for spell in spells((1, 50), (20, 50))[:-1]]
    silences = [
        Fault(range(at, at + 1), Trouble.OUTAGE, GATEWAY, "", trunk)
        for before, after in pairwise(faults)
        if chance.random() < 0.5 and (trunk := chance.choice(trunks))
        for at in range(before.seconds.stop + SILENCE_EVERY_S, after.seconds.start - 1, SILENCE_EVERY_S)
    ]
    callers = [number for number, each in enumerate(homes) if each.use is not Use.FILM and number % 4 < len(uses)]
    return Story(seconds, trunks, homes, sorted(faults + silences, key=lambda each: each.seconds.start), callers)
