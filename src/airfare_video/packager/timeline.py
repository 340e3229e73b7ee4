"""Puts the picture and the sound of a recording on one steady clock.

A recording's timestamps jump after a splice, a loss of signal or a damaged packet. ffmpeg closes each jump for each
track alone. So it also closes a dropout of one track, which is then out of step with the other for good.
Here a jump is closed only if the other track does not go on through it, and then by the same amount for both.
"""

import math
import re
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

from airfare_video.errors import VideoError
from airfare_video.packager import ffmpeg
from airfare_video.packager.ffmpeg import Source

FORMATS = "mpegts", "mpeg", "ogg"
"""Those in which ffmpeg closes jumps."""
JUMP_S = 10.0
"""As in ffmpeg, a shorter gap is kept. Packets that are neighbours in a file are never this far apart in time."""
JITTER_S = 0.1
LEAD_S = 2.0
"""The most by which one track runs ahead of the other in a file that is well made."""
HELD_S, HELD_PACKETS = 0.5, 16
"""The most by which a decoder, or ffmpeg as it reads, holds a picture back. Across a still, only the count holds."""
SLIDE_LEAD_S = 1.5
"""With B-frames, a clip of one slide a second is decoded 2 s before it is shown. It must not be placed by that time."""
LIKE_A_WRAP_S = 0.9 * 2**33 / 90_000
"""ffmpeg takes a jump back of about an MPEG clock's whole range for a wrap, and closes it even with `-copyts`."""

_DOUBLING = "setts=pts='if(eq(PTS,NOPTS),PTS,2*PTS)':dts='if(eq(DTS,NOPTS),DTS,2*DTS)',"
_MAPPING = re.compile(r"Stream #0:(\d+) -> #0:\d+ ")
_PACKET = re.compile(r"stream #(\d+):\s+keyframe=(\d)\s+duration=(\S+)\s+dts=(\S+)\s+pts=(\S+)")


class Packet(NamedTuple):
    track: int  # 0 for picture, 1 for sound
    is_key: bool
    duration_s: float
    decoded_s: float | None
    shown_s: float | None
    begins_a_clip: bool = False  # if its timestamps show that, whatever the clock before it


@dataclass
class Run:
    """Packets of one track whose timestamps follow each other. Its times are the file's own."""

    first_packet: int  # counting those of its track
    start_s: float
    end_s: float
    beside: "Run | None"  # the other track's latest, at the place in the file where this one begins
    beside_at_s: float  # how far that one had come
    begins_a_clip: bool = False
    length_s: float = 0  # up to its last timestamp, since a damaged packet may claim any duration
    following: "Run | None" = None  # the next of its track
    shift_s: float = 0  # what puts it on the steady clock


def steadied(source: Source, scratch: Path) -> Source:
    """The same file, to be read with other timestamps if its own jump. That takes files in the scratch folder."""
    tracks: tuple[list[Run], list[Run]] = [], []
    for track, run in _runs(source) if source.format in FORMATS else ():
        tracks[track].append(run)
        _place_last(tracks[track])
    gaps_s = [run.start_s - last.end_s for runs in tracks for last, run in pairwise(runs)]
    if all(0 < gap_s < JUMP_S for gap_s in gaps_s) and not any(run.begins_a_clip for run in tracks[0]):
        return source
    if (at_s := min((at_s for runs in tracks for at_s in _contradictions(runs)), default=None)) is not None:
        raise VideoError(
            f"the timestamps of {source.path} contradict each other after about {at_s - JUMP_S:.0f} s, "
            "so picture and sound cannot be kept in step. If it was joined from clips, join them with a video editor."
        )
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
    other_goes_on = beside is not None and _goes_on_through_the_gap(beside, last, run)
    if beside and (run.begins_a_clip or beside.shift_s != last.shift_s) and _joins(run, last, beside):
        run.shift_s = beside.shift_s  # It has joined the other track again.
    elif gap_s > 0 and (gap_s < JUMP_S or other_goes_on) and not run.begins_a_clip:
        run.shift_s = last.shift_s  # It is a dropout, and is kept.
    elif len(runs) > 2 and _is_misplaced(*runs[-3:]) and not run.begins_a_clip:
        run.shift_s, last.shift_s = last.shift_s, last.shift_s + gap_s
    else:
        waits = beside is not None and _ends_there(beside, run) and not _steps_alone(run, last, beside)
        other_end_s = beside.end_s + beside.shift_s if beside and waits else 0
        run.shift_s = max(last.end_s + last.shift_s, other_end_s) - run.start_s


def _goes_on_through_the_gap(beside: Run, last: Run, run: Run) -> bool:
    is_of_the_same_clip = abs(beside.shift_s - last.shift_s) < LEAD_S
    return is_of_the_same_clip and beside.start_s - JUMP_S < run.start_s < beside.end_s + JUMP_S


def _ends_there(beside: Run, run: Run) -> bool:
    """Whether the other track's run is over at about the place in the file where this one begins."""
    return beside.end_s < run.beside_at_s + LEAD_S


def _steps_alone(run: Run, last: Run, beside: Run) -> bool:
    """Whether only this track's clock has jumped, within a clip that is about to end."""
    goes_on = beside.end_s > run.beside_at_s + HELD_S
    is_small = abs(run.start_s - last.end_s) < LEAD_S and abs(run.start_s - run.beside_at_s) < LEAD_S
    return (goes_on or is_small) and not run.begins_a_clip and _apart_from_next_s(run, beside) >= LEAD_S


def _joins(run: Run, last: Run, beside: Run) -> bool:
    """Whether it has the other track's clock. One that ended in an earlier clip may be near by chance."""
    apart_s = abs(run.start_s - run.beside_at_s)
    goes_back = run.start_s + beside.shift_s < last.end_s + last.shift_s - LEAD_S
    may_be_held = run.length_s < HELD_S  # A still is listed only when the pictures after it come.
    if may_be_held and beside.start_s - LEAD_S < run.start_s < run.beside_at_s and not goes_back:
        return True
    if not _ends_there(beside, run):
        return apart_s < JUMP_S
    begins_again = run.start_s < run.beside_at_s - LEAD_S or _apart_from_next_s(run, beside) < min(apart_s, LEAD_S)
    return apart_s < JUMP_S and not (goes_back or run.begins_a_clip or begins_again)


def _apart_from_next_s(run: Run, beside: Run) -> float:
    """How far its clock is from that of the other track's next run, if that one begins beside it."""
    if (following := beside.following) is None or following.beside is not run:
        return math.inf
    return max(abs(following.start_s - at_s) for at_s in (run.start_s, following.beside_at_s))


def _contradictions(runs: Sequence[Run]) -> Iterator[float]:
    """The times at which a run has been put over an earlier one, or far from the sound or picture that it came with.

    Short runs are left out, since damaged timestamps make those.
    """
    for last, run in pairwise(run for run in runs if run.length_s > LEAD_S or run.begins_a_clip):
        if run.start_s + run.shift_s < last.start_s + last.length_s + last.shift_s - LEAD_S:
            yield run.start_s + run.shift_s
    for run in runs:
        if (beside := run.beside) and run.length_s > LEAD_S and not _ends_there(beside, run):
            apart_s, moved_s = run.start_s - run.beside_at_s, run.shift_s - beside.shift_s
            begin_together = abs(apart_s) < LEAD_S < abs(apart_s + moved_s)  # on the file's clock, but not on ours
            end_together = abs(run.end_s - beside.end_s) < HELD_S and beside.end_s > run.beside_at_s + 2 * LEAD_S
            if abs(moved_s) > LEAD_S and (begin_together or end_together):
                yield run.start_s + run.shift_s


def _is_misplaced(before: Run, run: Run, after: Run) -> bool:
    """Whether what was kept as a dropout was a damaged timestamp: the track jumps back by just as much."""
    return run.shift_s == before.shift_s and abs(run.start_s - before.end_s + after.start_s - run.end_s) < JITTER_S


def _runs(source: Source) -> list[tuple[int, Run]]:
    """Each with its track, in the order in which they begin in the file."""
    runs, packets = [], [0, 0]
    latest: list[Run | None] = [None, None]
    for track, _, duration_s, at_s, _, begins_a_clip in _from_first_pictures(_packets(source)):
        run, other = latest[track], latest[1 - track]
        if at_s is not None:
            if run is None or begins_a_clip or abs(at_s - run.end_s) > JITTER_S:
                following = Run(packets[track], at_s, at_s, other, other.end_s if other else 0, begins_a_clip)
                if run:
                    run.following = following
                run = latest[track] = following
                runs.append((track, run))
            run.end_s, run.length_s = at_s + duration_s, at_s - run.start_s
        elif run:
            run.end_s += duration_s
        packets[track] += 1
    return runs


def _from_first_pictures(packets: Iterable[Packet]) -> Iterator[Packet]:
    """Makes a joined clip begin when its first picture is shown.

    If that is a still or a slide and there are B-frames, the encoder has it decoded seconds before. Within a clip,
    a picture is decoded just after the last, or when an earlier one is shown.
    """
    recent_s: deque[float] = deque(maxlen=2 * HELD_PACKETS)  # the times at which the clip's next may be decoded
    begins_s = -math.inf
    for packet in packets:
        track, is_key, duration_s, decoded_s, shown_s, _ = packet
        if track == 0 and decoded_s is not None and shown_s is not None:
            follows = not recent_s or any(abs(decoded_s - at_s) <= JITTER_S for at_s in recent_s)
            usual_lead_s = min(max(HELD_S, HELD_PACKETS * duration_s), SLIDE_LEAD_S)
            if is_key and shown_s > decoded_s + usual_lead_s and not follows:
                begins_s = shown_s
                yield packet._replace(decoded_s=begins_s, duration_s=0, begins_a_clip=True)
            elif decoded_s < begins_s <= shown_s:
                yield packet._replace(decoded_s=begins_s, duration_s=0)
            else:
                begins_s = -math.inf
                yield packet
            recent_s += shown_s, decoded_s + duration_s
        else:
            yield packet


def _packets(source: Source) -> Iterator[Packet]:
    """In the file's order."""
    # Each packet is dropped once it is listed, since a decoder's warnings would come in the middle of the listing.
    # At the file's end, ffmpeg then fails if a track has begun too late for it to have found its parameters.
    listing = "-dump", "-copyts", "-bsf", "noise=drop=1", "-i", str(source.path)
    log = ffmpeg.run([*listing, "-map", "0:V:0", "-map", f"0:{source.sound}?", *ffmpeg.NOWHERE], needs_output=False)
    streams = _MAPPING.findall(log)
    for stream, key, duration_s, *times in (packet.groups() for packet in _PACKET.finditer(log)):
        if stream in streams:
            decoded_s, shown_s = (None if at_s == "N/A" else float(at_s) for at_s in times)
            yield Packet(streams.index(stream), key == "1", float(duration_s), decoded_s, shown_s)


def _filter(runs: Sequence[Run]) -> str:
    """A bitstream filter. A picture that is decoded before a closed jump and shown after it counts as shown before."""
    shift = f"{_lookup(runs, lambda run: f'({run.shift_s:.3f})')}/TB"
    closes_a_jump = any(run.shift_s != runs[0].shift_s for run in runs)
    is_held_slide = f"between(PTS-DTS,0,{HELD_PACKETS}*DURATION)"
    is_true = f"eq(DTS,NOPTS)+lt(abs(PTS-DTS)*TB,{JUMP_S})+{is_held_slide}+{_lookup(runs, _is_before_a_still)}"
    shown = f"if({is_true},PTS,DTS)" if closes_a_jump else "PTS"
    return f"setts=pts='if(eq(PTS,NOPTS),PTS,{shown}+{shift})':dts='if(eq(DTS,NOPTS),DTS,DTS+{shift})'"


def _is_before_a_still(run: Run) -> str:
    """An expression for whether packet N of this run may be shown after a gap that is kept."""
    if (following := run.following) and following.shift_s == run.shift_s:
        return f"gte(N,{following.first_packet - HELD_PACKETS})"
    return "0"


def _lookup(runs: Sequence[Run], expression: Callable[[Run], str]) -> str:
    """The expression of the run that has packet N. It is a binary search, since ffmpeg limits an expression's depth."""
    if len(runs) == 1:
        return expression(runs[0])
    half = len(runs) // 2
    return f"if(lt(N,{runs[half].first_packet}),{_lookup(runs[:half], expression)},{_lookup(runs[half:], expression)})"
