"""Says where a household was worse off with airfare than without.

Two runs of TCP never agree, and airfare prefers films on purpose. So a film must get nearly as much as unshaped. A
transfer is compared with no more than an equal share of what all at its rooftop got unshaped, less what films gained.
"""

from itertools import groupby

from tests.soak.story import Use

WINDOW_S, STEP_S = 30, 10
WINDOW_SHARE = {Use.FILM: 0.7, Use.DOWNLOAD: 0.5, Use.UPLOAD: 0.5}
WHOLE_SHARE = {Use.FILM: 0.95, Use.DOWNLOAD: 0.75, Use.UPLOAD: 0.75}
SILENCE_S = 5  # longer than unshaped, which is the time within which a dead relay frees its households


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
