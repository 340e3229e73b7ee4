"""Runs the ffmpeg that the `video` extra installs, which has x264, DASH and VMAF."""

import re
import subprocess
import tempfile
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from airfare_video.errors import VideoError

NOWHERE = ("-f", "null", "-")
NO_OUTPUT = "Nothing was written into output file"


@dataclass(frozen=True)
class Source:
    path: Path
    width: int
    height: int
    duration_s: float
    has_audio: bool
    sound_after_s: float = 0  # from its first picture to its first sound
    sound: str = "a:0"  # which of its streams
    start_s: float = 0  # the timestamp of its first picture
    format: str = ""  # as ffmpeg names it
    options: tuple[str, ...] = ()

    @property
    def input(self) -> list[str]:
        """The arguments that read it."""
        return [*self.options, "-i", str(self.path)]


def executable() -> str:
    try:
        from imageio_ffmpeg import get_ffmpeg_exe
    except ImportError:
        raise VideoError("ffmpeg is missing: install airfare with its `video` extra") from None
    return str(get_ffmpeg_exe())


def command(*arguments: str) -> list[str]:
    return [executable(), "-hide_banner", "-nostdin", "-nostats", "-y", *arguments]


def run(
    arguments: Sequence[str], on_progress: Callable[[float], None] = lambda done_s: None, *, needs_output: bool = True
) -> str:
    """Returns ffmpeg's log. `on_progress` is told how many seconds of video are done."""
    with tempfile.TemporaryFile("w+", errors="replace") as log:
        with subprocess.Popen(
            command("-progress", "pipe:1", *arguments), stdout=subprocess.PIPE, stderr=log, text=True
        ) as process:
            for line in process.stdout or ():
                if done := re.match(r"out_time_us=(\d+)", line):
                    on_progress(int(done[1]) / 1e6)
        log.seek(0)
        text = log.read()
    if process.returncode and (needs_output or NO_OUTPUT not in text):
        raise VideoError(f"ffmpeg failed: {''.join(text.splitlines()[-1:])}")
    return text


def probe(path: Path, options: tuple[str, ...] = ()) -> Source:
    """The size is as displayed: after any rotation, and in square pixels."""
    path = path.resolve()
    reading = [*options, "-i", str(path)]
    try:
        log = _first_frame(*reading, "-map", "0:V:0", "-vf", "scale=iw*sar:ih,showinfo")
        default = re.search(r"^ +Stream #0:(\d+)\S*: Audio: .*\(default\)", log, re.MULTILINE)
        stream = default[1] if default else "a:0"
        sound = _first_frame(*reading, "-map", f"0:{stream}", "-af", "ashowinfo") if ": Audio: " in log else None
    except VideoError as error:
        raise VideoError(f"{path} is not a video that can be read ({error})") from None
    size = re.search(r" s:(\d+)x(\d+) ", log)
    duration = re.search(r"Duration: (\d+):(\d+):([\d.]+)", log)
    if not size or not duration:
        raise VideoError(f"{path} has no picture, or no known length")
    hours, minutes, seconds = map(float, duration.groups())
    starts = [re.search(r" pts_time:(-?[\d.]+(e-?\d+)?)", each) for each in (log, sound or "")]
    start_s = float(starts[0][1]) if starts[0] else 0
    return Source(
        path,
        width=int(size[1]),
        height=int(size[2]),
        duration_s=3600 * hours + 60 * minutes + seconds,
        has_audio=sound is not None,
        sound_after_s=float(starts[1][1]) - start_s if starts[0] and starts[1] else 0,
        sound=stream,
        start_s=start_s,
        format=log.partition("Input #0, ")[2].partition(",")[0],
        options=options,
    )


def _first_frame(*arguments: str) -> str:
    """With the file's own timestamps, since ffmpeg would otherwise shift those of each track to 0."""
    return run(["-copyts", *arguments, "-frames", "1", *NOWHERE])
