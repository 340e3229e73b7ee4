"""Puts the picture and the sound of a recording on one steady clock.

A recording's timestamps jump after a splice, a loss of signal or a damaged packet. ffmpeg closes each jump for each
track alone. So it also closes a dropout of one track, which is then out of step with the other for good.
Here a jump is closed only if the other track does not go on through it, and then by the same amount for both.
"""

import re
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from itertools import pairwise
from pathlib import Path

from airfare_video.packager import ffmpeg
from airfare_video.packager.ffmpeg import Source

FORMATS = "mpegts", "mpeg", "ogg"
"""Those in which ffmpeg closes jumps."""
JUMP_S = 10.0
"""As in ffmpeg, a shorter gap is kept. Packets that are neighbours in a file are never this far apart in time."""
JITTER_S = 0.1
LEAD_S = 2.0
"""The most by which one track runs ahead of the other in a file that is well made."""
LIKE_A_WRAP_S = 0.9 * 2**33 / 90_000
"""ffmpeg takes a jump back of about an MPEG clock's whole range for a wrap, and closes it even with `-copyts`."""

_DOUBLING = "setts=pts='if(eq(PTS,NOPTS),PTS,2*PTS)':dts='if(eq(DTS,NOPTS),DTS,2*DTS)',"
_MAPPING = re.compile(r"Stream #0:(\d+) -> #0:\d+ ")
_PACKET = re.compile(r"stream #(\d+):\s+keyframe=\d\s+duration=(\S+)\s+dts=(\S+)")


@dataclass
class Run:
    """Packets of one track whose timestamps follow each other. Its times are the file's own."""

    first_packet: int  # counting those of its track
    start_s: float
    end_s: float
    beside: "Run | None"  # the other track's latest, at the place in the file where this one begins
    beside_at_s: float  # how far that one had come
    shift_s: float = 0  # what puts it on the steady clock


def steadied(source: Source, scratch: Path) -> Source:
    """The same file, to be read with other timestamps if its own jump. That takes files in the scratch folder."""
    tracks: tuple[list[Run], list[Run]] = [], []
    for track, run in _runs(source) if source.format in FORMATS else ():
        tracks[track].append(run)
        _place_last(tracks[track])
    gaps_s = [run.start_s - last.end_s for runs in tracks for last, run in pairwise(runs)]
    if all(0 < gap_s < JUMP_S for gap_s in gaps_s):
        return source
    options = ["-copyts"]  # ffmpeg then closes no jump.
    if is_halved := source.format != "ogg" and min(gaps_s) < -LIKE_A_WRAP_S:
        options += ["-itsscale", "0.5"]  # No jump looks like a wrap then. The filter doubles the times again.
    for name, runs in zip(("V:0", source.sound), tracks, strict=True):
        if runs:
            script = scratch.resolve() / f"{name[0]}.setts"  # It is too long for an argument.
            script.write_text((_DOUBLING if is_halved else "") + _filter(runs))
            options += [f"-/bsf:{name}", str(script)]
    steady = ffmpeg.probe(source.path, tuple(options))
    end_s = max(runs[-1].end_s + runs[-1].shift_s for runs in tracks if runs)
    return replace(steady, duration_s=end_s - steady.start_s)


def _place_last(runs: Sequence[Run]) -> None:
    """Gives a shift to the last run of a track. All that come before it in the file have theirs."""
    run, beside = runs[-1], runs[-1].beside
    if len(runs) == 1:  # The clock begins well above 0, since ffmpeg drops a picture whose time is negative.
        run.shift_s = beside.shift_s if beside else JUMP_S - run.start_s
        return
    last = runs[-2]
    gap_s = run.start_s - last.end_s
    other_goes_on = beside is not None and beside.start_s - JUMP_S < run.start_s < beside.end_s + JUMP_S
    if beside and beside.shift_s != last.shift_s and _joins(run, last, beside):
        run.shift_s = beside.shift_s  # It has joined the other track again.
    elif gap_s > 0 and (gap_s < JUMP_S or other_goes_on):
        run.shift_s = last.shift_s  # It is a dropout, and is kept.
    elif len(runs) > 2 and _is_misplaced(*runs[-3:]):
        run.shift_s, last.shift_s = last.shift_s, last.shift_s + gap_s
    else:
        other_end_s = beside.end_s + beside.shift_s if beside and _ends_there(beside, run) else 0
        run.shift_s = max(last.end_s + last.shift_s, other_end_s) - run.start_s


def _ends_there(beside: Run, run: Run) -> bool:
    """Whether the other track's run is over at about the place in the file where this one begins."""
    return beside.end_s < run.beside_at_s + LEAD_S


def _joins(run: Run, last: Run, beside: Run) -> bool:
    """Whether it has the other track's clock. One that ended in an earlier clip may be near by chance."""
    goes_back = run.start_s + beside.shift_s < last.end_s + last.shift_s - LEAD_S
    return abs(run.start_s - run.beside_at_s) < JUMP_S and not (goes_back and _ends_there(beside, run))


def _is_misplaced(before: Run, run: Run, after: Run) -> bool:
    """Whether what was kept as a dropout was a damaged timestamp: the track jumps back by just as much."""
    return run.shift_s == before.shift_s and abs(run.start_s - before.end_s + after.start_s - run.end_s) < JITTER_S


def _runs(source: Source) -> list[tuple[int, Run]]:
    """Each with its track, in the order in which they begin in the file."""
    runs, packets = [], [0, 0]
    latest: list[Run | None] = [None, None]
    for track, duration_s, at_s in _packets(source):
        run, other = latest[track], latest[1 - track]
        if at_s is not None:
            if run is None or abs(at_s - run.end_s) > JITTER_S:
                run = latest[track] = Run(packets[track], at_s, at_s, other, other.end_s if other else 0)
                runs.append((track, run))
            run.end_s = at_s + duration_s
        elif run:
            run.end_s += duration_s
        packets[track] += 1
    return runs


def _packets(source: Source) -> Iterator[tuple[int, float, float | None]]:
    """In the file's order: 0 for picture or 1 for sound, the duration, and the decoding time if there is one."""
    # Each packet is dropped once it is listed, since a decoder's warnings would come in the middle of the listing.
    # At the file's end, ffmpeg then fails if a track has begun too late for it to have found its parameters.
    listing = "-dump", "-copyts", "-bsf", "noise=drop=1", "-i", str(source.path)
    log = ffmpeg.run([*listing, "-map", "0:V:0", "-map", f"0:{source.sound}?", *ffmpeg.NOWHERE], needs_output=False)
    streams = _MAPPING.findall(log)
    for stream, duration_s, at_s in (packet.groups() for packet in _PACKET.finditer(log)):
        if stream in streams:
            yield streams.index(stream), float(duration_s), None if at_s == "N/A" else float(at_s)


def _filter(runs: Sequence[Run]) -> str:
    """A bitstream filter. A picture that is decoded before a jump and shown after it counts as shown before."""
    shift = f"{_lookup(runs)}/TB"
    closes_a_jump = any(run.shift_s != runs[0].shift_s for run in runs)
    shown = f"if(eq(DTS,NOPTS)+lt(abs(PTS-DTS)*TB,{JUMP_S}),PTS,DTS)" if closes_a_jump else "PTS"
    return f"setts=pts='if(eq(PTS,NOPTS),PTS,{shown}+{shift})':dts='if(eq(DTS,NOPTS),DTS,DTS+{shift})'"


def _lookup(runs: Sequence[Run]) -> str:
    """An expression for the shift of packet N. It is a binary search, since ffmpeg limits an expression's depth."""
    if len(runs) == 1:
        return f"({runs[0].shift_s:.3f})"
    half = len(runs) // 2
    return f"if(lt(N,{runs[half].first_packet}),{_lookup(runs[:half])},{_lookup(runs[half:])})"
