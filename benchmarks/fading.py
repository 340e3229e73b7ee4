"""Links whose capacity wanders. As a program, it is an emulated relay on such links.

Its arguments are `CONFIG BEGAN_AT SPREAD [--trust-disk]`.
"""

import math
import sys
import time
from collections.abc import Mapping
from functools import partial
from pathlib import Path
from random import Random

from msgspec.structs import replace

from airfare.protocol.ports import Survey
from airfare.radio import emulated
from airfare.radio.settings import PeerAddress

MEMORY = 0.9  # the part of a fade that is left after a second


class Fade:
    """A factor on one link's capacity, which changes once a second. Both ends of the link draw the same series."""

    def __init__(self, seed: int, began_at: float, spread: float) -> None:
        """`spread` is the standard deviation of a step in the factor's logarithm."""
        self._random, self._spread, self._level = Random(seed), spread, 0.0
        self.changes_at = began_at + self._random.randrange(10) / 10

    def factor(self, now: float) -> float:
        while self.changes_at <= now:
            self._level = MEMORY * self._level + self._random.gauss(0, self._spread)
            self.changes_at += 1
        return math.exp(self._level)


class FadingAir(emulated.FixedAir):
    def __init__(self, began_at: float, spread: float, name: str, peers: Mapping[str, PeerAddress]) -> None:
        super().__init__(name, peers)
        self._fades = {name: Fade(peer.channel, began_at, spread) for name, peer in peers.items()}

    def read(self) -> tuple[Survey | None, float]:
        (still, _), now = super().read(), time.time()
        assert still
        links = {
            name: replace(link, kbps=round(link.kbps * self._fades[name].factor(now), -2))
            for name, link in still.links.items()
        }
        return replace(still, links=links), min(fade.changes_at for fade in self._fades.values()) - now


def run_relay(config_file: str, began_at: str, spread: str, *flags: str) -> None:
    if float(spread):
        vars(emulated)["FixedAir"] = partial(FadingAir, float(began_at), float(spread))
    from airfare.daemon import config, main  # only now, so that it finds the fading air

    main.run_relay(config.load_config(Path(config_file)), trust_disk="--trust-disk" in flags)


if __name__ == "__main__":
    run_relay(*sys.argv[1:])
