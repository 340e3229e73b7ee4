"""Says where a household was worse off with airfare than without.

Two runs of TCP never agree, and airfare prefers films on purpose. So a film must get nearly as much as unshaped. A
transfer is compared with no more than an equal share of what all at its rooftop got unshaped, less what films gained.
"""

import math
from itertools import groupby
from statistics import fmean

from tests.soak.story import Use

WINDOW_S, STEP_S = 30, 10
WINDOW_SHARE = {Use.FILM: 0.7, Use.DOWNLOAD: 0.5, Use.UPLOAD: 0.5}
WHOLE_SHARE = {Use.FILM: 0.95, Use.DOWNLOAD: 0.75, Use.UPLOAD: 0.75}
SILENCE_S = 5  # longer than unshaped, which is the time within which a dead relay frees its households
CALL_WINDOW_S, CALL_LOSS, CALL_DELAY_S = 15, 0.01, 0.05
RECOVERY_S = 5


def complaints(homes, shaped, unshaped):
    """Takes the kbps of each household in each second of both runs."""
    for number, home in enumerate(homes):
        who, whole = f"household {number} ({home.use} at {home.at})", range(len(shaped[number]))
        windows = [range(at, at + WINDOW_S) for spell in home.spells for at in spell[:-WINDOW_S:STEP_S]]
        for seconds, share in (whole, WHOLE_SHARE[home.use]), *((each, WINDOW_SHARE[home.use]) for each in windows):
            got, due = mean(shaped[number], seconds), _due_kbps(number, homes, shaped, unshaped, seconds)
            if got < share * due:
                yield f"{who} got {got:.0f} of {due:.0f} kbps from {seconds.start} to {seconds.stop} s"
        for spell in home.spells:
            silent_s, usual_s = (_longest_silence_s(run[number], spell) for run in (shaped, unshaped))
            if silent_s > max(usual_s, home.segment_s * (home.use is Use.FILM)) + SILENCE_S:
                yield f"{who} got nothing for {silent_s} s, against {usual_s} s, after {spell.start} s"


def call_complaints(faults, shaped, unshaped):
    """Takes the delays of each call's packets in each second of both runs. That of a lost packet is infinite.

    Away from faults, a call must meet the gate's promise. Over the whole run, it may lose little more than unshaped.
    """
    troubled = {at for each in faults for at in range(each.seconds.start - 1, each.seconds.stop + RECOVERY_S)}
    for name, seconds in shaped.items():
        whole = range(len(seconds))
        if (lost := _lost(seconds, whole)) > (usual := _lost(unshaped[name], whole)) + CALL_LOSS:
            yield f"{name} lost {lost:.1%} in all, against {usual:.1%}"
        for window in (range(at, at + CALL_WINDOW_S) for at in whole[RECOVERY_S : -CALL_WINDOW_S : CALL_WINDOW_S // 3]):
            delays = sorted(each for second in window for each in seconds[second])
            lost, p95_s = _lost(seconds, window), delays[len(delays) * 95 // 100]
            if troubled.isdisjoint(window) and (lost >= CALL_LOSS or p95_s > CALL_DELAY_S):
                yield f"{name} lost {lost:.1%}, with a p95 of {p95_s:.3f} s, from {window.start} to {window.stop} s"


def _lost(seconds, window):
    return fmean(delay_s == math.inf for second in window for delay_s in seconds[second])


def mean(kbps, seconds):
    return sum(kbps[second] for second in seconds) / len(seconds)


def _due_kbps(number, homes, shaped, unshaped, seconds):
    home, own = homes[number], mean(unshaped[number], seconds)
    if home.use is Use.FILM:
        return min(own, home.film_kbps)
    peers = [mean(unshaped[n], seconds) for n, each in enumerate(homes) if (each.at, each.use) == (home.at, home.use)]
    films = [n for n, each in enumerate(homes) if each.use is Use.FILM and home.use is Use.DOWNLOAD]
    gained = sum(max(mean(shaped[n], seconds) - mean(unshaped[n], seconds), 0) for n in films)
    return min(own, sum(peers) / max(sum(map(bool, peers)), 1)) - gained


def _longest_silence_s(kbps, spell):
    runs = groupby(spell, key=lambda second: kbps[second] <= 0)
    return max((len(list(seconds)) for is_silent, seconds in runs if is_silent), default=0)
