"""Runs the ffmpeg that the `video` extra installs, which has x264, DASH and VMAF."""

import re
import subprocess
import tempfile
from collections.abc import Callable, Sequence

from airfare_video.errors import VideoError

NOWHERE = ("-f", "null", "-")


def executable() -> str:
    try:
        from imageio_ffmpeg import get_ffmpeg_exe
    except ImportError:
        raise VideoError("ffmpeg is missing: install airfare with its `video` extra") from None
    return str(get_ffmpeg_exe())


def command(*arguments: str) -> list[str]:
    return [executable(), "-hide_banner", "-nostdin", "-nostats", "-y", *arguments]


def run(arguments: Sequence[str], on_progress: Callable[[float], None] = lambda done_s: None) -> str:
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
    if process.returncode:
        raise VideoError(f"ffmpeg failed: {''.join(text.splitlines()[-1:])}")
    return text
