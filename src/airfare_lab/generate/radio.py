"""The radio model: 5 GHz rooftop links with log-distance path loss, shadowing, fading and carrier sense."""

from dataclasses import dataclass
from math import exp, log10, sqrt
from typing import TypeAlias

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray

Array: TypeAlias = NDArray[np.float64]

CHANNELS = (36, 40, 44, 48, 149, 153, 157, 161)  # 20 MHz each
SNR_AT_100_M_DB = 36.0  # between two aimed antennas
PATH_LOSS_EXPONENT = 2.6
SHADOWING_DB = 5.0  # trees and roofs: fixed for each pair of relays
MAST_GAIN_DB = 9.0  # a gateway stands higher, with a better antenna
USABLE_SNR_DB = 12.0
SENSE_SNR_DB = 22.0  # antennas that are not aimed at each other defer when their aimed SNR would be above this
MBPS_PER_BIT = 7.0  # of spectral efficiency: 20 MHz, less the MAC's overhead and the gap to Shannon
TOP_MBPS = 100.0
FADING_MEMORY_S = 8.0


@dataclass(frozen=True)
class Weather:
    """With the defaults, the air stands still."""

    link_db: float = 0.0  # the standard deviation of the fading of links
    hearing_db: float = 0.0  # and of other pairs that may hear each other
    wobble: float = 0.0  # the share by which each second's estimate of a capacity may be off, either way
    dips_per_min: float = 0.0  # on each link, as a passing lorry or a change of modulation makes
    lopsidedness: float = 0.0  # the spread of ln(capacity one way over capacity the other)
    rain_db: float = 0.0  # the depth of a front that crosses the valley


def snr_db(distance_m: float, masts: int = 0) -> float:
    """Before shadowing and fading."""
    return SNR_AT_100_M_DB - 10 * PATH_LOSS_EXPONENT * log10(max(distance_m, 30) / 100) + masts * MAST_GAIN_DB


def mbps(snr: Array | float) -> Array:
    """Rate control blends modulations, so capacity is smooth in the SNR."""
    return np.asarray(np.minimum(TOP_MBPS, MBPS_PER_BIT * np.log2(1 + 10 ** (np.asarray(snr) / 10))))


def fading_db(rng: Generator, rows: int, seconds: int, deviation_db: float) -> Array:
    """Independent Gauss-Markov processes, with one value a second."""
    kept = exp(-1 / FADING_MEMORY_S)
    fades = rng.normal(0, deviation_db, (rows, seconds))
    for second in range(1, seconds):
        fades[:, second] = kept * fades[:, second - 1] + sqrt(1 - kept**2) * fades[:, second]
    return fades


def rain_db(position: Array, seconds: int, depth_db: float) -> Array:
    """A front that reaches position 0 at a quarter of the run and position 1 at three quarters."""
    arrival = (0.25 + 0.5 * position[:, None]) * seconds
    return np.asarray(depth_db * np.exp(-(((np.arange(seconds) - arrival) / (0.06 * seconds)) ** 2)))
