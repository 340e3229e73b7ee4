"""Finds out whether a household wants more than an equal share. Nothing here does any I/O.

Other households' minimums may take from it only while it does. Its demand shows only while it is offered that share,
so it is offered it in trials. One that takes all of it through a trial yields for a while, and is then tried again.
"""

from dataclasses import dataclass

FULL = 0.97  # of the share, over a trial
RETRIAL_S = 2.0  # for a household that has just been yielding
YIELDS_S, SPREAD_S = 15.0, 10  # Each household adds a part of the second, so that they are not all tried at once.
GROWN = 1.3  # A share that has grown by this factor may be more than it wants.


@dataclass(slots=True)
class Appetite:
    _yields_s: float = 0  # from now
    _tried_s: float = 0
    _surplus_kbit: float = 0  # in this trial
    _proven_kbps: float = 0  # the share that it filled in the last trial

    @property
    def wants_more(self) -> bool:
        return self._yields_s > 0

    def note(self, seconds: float, kbps: float, equal_kbps: float, first_trial_s: float, number: int) -> None:
        if self.wants_more:
            self._yields_s = 0 if equal_kbps > GROWN * self._proven_kbps else self._yields_s - seconds
            return
        self._tried_s += seconds
        self._surplus_kbit += (kbps - FULL * equal_kbps) * seconds
        if self._tried_s >= (RETRIAL_S if self._proven_kbps else first_trial_s):
            is_filled = self._surplus_kbit >= 0
            self._yields_s = (YIELDS_S + 3 * number % SPREAD_S) * is_filled
            self._tried_s, self._surplus_kbit, self._proven_kbps = 0, 0, equal_kbps if is_filled else 0

    def note_rest(self) -> None:
        self._yields_s = self._tried_s = self._surplus_kbit = self._proven_kbps = 0
