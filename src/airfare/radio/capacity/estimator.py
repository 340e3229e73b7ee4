"""Corrects a first guess at each link's capacity."""

from collections.abc import Mapping

from airfare.model.status import LinkStatus
from airfare.radio.capacity.readings import Reading

FIRST_SHARE = 0.7


class Estimator:
    """For the links of one interface."""

    strain = 0

    def update(
        self,
        now: float,
        guesses: Mapping[str, float],
        readings: Mapping[str, Reading],
        uses: Mapping[str, LinkStatus],
        nearby: int,
    ) -> None:
        self.kbps = {name: FIRST_SHARE * guess for name, guess in guesses.items()}
