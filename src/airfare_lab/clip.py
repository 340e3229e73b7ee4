"""The demo's own clip, and a live channel that plays it for ever."""

import os
import shutil
import tempfile
from contextlib import suppress
from pathlib import Path

from airfare_video.manifests.title import LADDER, MANIFEST
from airfare_video.packager import ffmpeg
from airfare_video.packager.encode import SILENCE, Encoder, OnProgress, dash_output, write_ladder
from airfare_video.packager.probe import probe

CLIP_S = 6
SEGMENT_S = 1.0
LAYERS = {500: 144, 1000: 216, 2000: 288, 4000: 432, 8000: 540}
"""Smaller pictures than the rates would allow, so that each step shows in a small player."""
EDITION = 2
"""Raise it when the clip changes, so that no cache keeps the old one."""

PICTURE = (
    "mandelbrot=s=1120x1120:start_x=-0.7453:start_y=0.1127:start_scale=0.004:maxiter=900:r=24,trim=end_frame=1,"
    "gblur=0.6,format=gray,format=rgb24,normalize,pseudocolor=preset=magma,format=yuv420p,loop=-1:1,setpts=N/24/TB,"
    f"rotate=0.35*sin(2*PI*t/{CLIP_S}):ow=960:oh=540,noise=c0s=4:c0f=t"
)
"""A fractal that sways back to where it began. Its fine detail blurs at a low layer, for all to see."""


def cached_clip(on_progress: OnProgress) -> Path:
    """A folder with the clip's renditions and its ladder, made on first use."""
    cache = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "airfare"
    clip = cache / f"clip-{EDITION}"
    if not clip.exists():
        cache.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=cache) as scratch:
            made = _make_clip(Path(scratch), on_progress)
            with suppress(OSError):  # another process was quicker
                made.rename(clip)
    return clip


def _make_clip(scratch: Path, on_progress: OnProgress) -> Path:
    source, folder = scratch / "source.mp4", scratch / "clip"
    folder.mkdir()
    on_progress("Drawing the clip", 0)
    ffmpeg.run(["-f", "lavfi", "-i", PICTURE, "-t", str(CLIP_S), "-preset", "ultrafast", "-crf", "12", str(source)])
    encoder = Encoder(probe(source), SEGMENT_S, "veryfast")
    renditions = encoder.renditions(folder, on_progress, LAYERS)
    write_ladder(folder, encoder.pack(renditions, scratch))
    return folder


def channel(clip: Path, folder: Path) -> list[str]:
    """Readies `folder`, and returns the command that feeds a live channel into it. It copies, and encodes no video."""
    shutil.copy(clip / LADDER, folder)
    renditions = sorted(clip.glob("*.mp4"), key=lambda path: int(path.stem))
    return ffmpeg.command(
        *("-loglevel", "error"),
        *(word for path in renditions for word in ("-re", "-stream_loop", "-1", "-i", str(path))),
        *("-re", *SILENCE, *dash_output(len(renditions), SEGMENT_S)),
        *("-use_timeline", "0", "-window_size", "30", str(folder / MANIFEST)),
    )
