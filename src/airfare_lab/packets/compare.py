"""Plays the evening under each way of sharing, and judges airfare's."""

import math
import os
import shutil
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

from airfare_lab.packets.evening import CALL_BOUND_S, DURATION_S, Evening, Outcome, Sharing
from airfare_lab.packets.site import Site
from airfare_lab.wifi.ns3 import CannotPlay

PROGRAMS = "ip", "tc", "nft", "setpriv", "unshare", "babeld", "nginx", "curl", "openssl", "chromium"
LEAST_OF_GRANT, LONGEST_FREEZE_S = 0.9, 2.0
HEADINGS = (
    "sharing",
    "seconds frozen (longest)",
    "VMAF, mean",
    "VMAF, worst player",
    "call's p99 delay, ms (lost)",
    "downloads, Mbps (slowest)",
    "least share of a grant",
)


def compare(sharings: Sequence[Sharing], folder: Path, seed: int, equal_kbps: int) -> Iterator[tuple[Sharing, Outcome]]:
    if os.geteuid() != 0:
        raise CannotPlay("this needs root, for network namespaces. It changes nothing outside them")
    if missing := [program for program in PROGRAMS if not shutil.which(program)]:
        raise CannotPlay(f"this needs {', '.join(missing)}, which `make packets` installs")
    site = Site(folder / "site", film_s=2 * DURATION_S)
    for sharing in sharings:
        (own := folder / sharing.name.lower()).mkdir()
        yield sharing, Evening(sharing, site, own, seed, equal_kbps).play()


def table(outcomes: Mapping[Sharing, Outcome]) -> str:
    """In Markdown."""
    rows = [HEADINGS, ("---",) * len(HEADINGS), *(_row(sharing, outcome) for sharing, outcome in outcomes.items())]
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)


def failures(outcomes: Mapping[Sharing, Outcome]) -> Iterator[str]:
    for sharing, outcome in outcomes.items():
        if not outcome.lag.kept_time:
            lag = outcome.lag
            yield f"{sharing}: ns-3 fell behind, by up to {lag.worst_s:.2f} s and for {lag.late_share:.1%} of the time"
    if ours := outcomes.get(Sharing.AIRFARE):
        if (ours.least_of_grant or 0) < LEAST_OF_GRANT:
            yield f"a download received under {LEAST_OF_GRANT:.0%} of its grant"
        if ours.longest_freeze_s > LONGEST_FREEZE_S:
            yield f"a player froze for over {LONGEST_FREEZE_S:g} s"
        if not ours.call_in_time:
            yield f"over 1% of the call's packets were lost, or took {1000 * CALL_BOUND_S:g} ms or more"


def _row(sharing: Sharing, outcome: Outcome) -> tuple[str, ...]:
    delay = f"{outcome.call_p99_ms:.0f}" if outcome.call_p99_ms < math.inf else "none arrived"
    return (
        sharing,
        f"{outcome.frozen_s:.1f} ({outcome.longest_freeze_s:.1f})",
        f"{outcome.mean_quality:.1f}",
        f"{outcome.worst_quality:.1f}",
        f"{delay} ({outcome.call_lost:.1%})",
        f"{outcome.downloads_kbps / 1000:.1f} ({outcome.slowest_download_kbps / 1000:.2f})",
        "" if outcome.least_of_grant is None else f"{outcome.least_of_grant:.0%}",
    )
