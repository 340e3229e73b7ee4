"""`airfare ladder` makes a whole title or none, since an origin serves whatever is in its folder."""

import asyncio
import os
import signal
import subprocess
import sys
import threading
import time
from contextlib import suppress

import pytest

from airfare_video.errors import VideoError
from airfare_video.packager import ffmpeg
from airfare_video.packager.encode import Encoder
from airfare_video.packager.probe import probe
from airfare_video.sources.folder import Folder

SECONDS = 400
MAKE_TITLE = """
import signal, sys
from pathlib import Path
from airfare_video.packager import ffmpeg
from airfare_video.packager.probe import probe
from airfare_video.packager.encode import Encoder
signal.signal(signal.SIGINT, signal.default_int_handler)
command = ffmpeg.command  # Packing is slowed down to 100 s, so that it cannot end before it is interrupted.
ffmpeg.command = lambda *words: command(*("-readrate", "4") * ("dash" in words), *words)
Encoder(probe(Path(sys.argv[1])), 2, "veryfast").make_title(Path(sys.argv[2]), lambda *_: None, {500: 90})
"""


@pytest.fixture(scope="module")
def film(tmp_path_factory):
    path = tmp_path_factory.mktemp("source") / "film.mp4"
    sources = "-f lavfi -i color=s=32x32:r=1 -f lavfi -i anoisesrc=r=48000"
    ffmpeg.run([*f"{sources} -t {SECONDS} -preset ultrafast -b:a 16k -aac_coder fast".split(), str(path)])
    return path


def has_packed(folder, number) -> bool:
    with suppress(OSError):
        return any(folder.rglob(f"chunk-stream0-{number:05}.m4s"))
    return False


@pytest.mark.slow
@pytest.mark.parametrize("how", [signal.SIGINT, signal.SIGKILL], ids=["Ctrl-C", "a crash"])
def test_a_title_whose_packing_was_interrupted_is_not_served(film, tmp_path, how):
    command = [sys.executable, "-c", MAKE_TITLE, film, tmp_path / "film"]
    with subprocess.Popen(command, start_new_session=True, stderr=subprocess.DEVNULL) as packager:
        while not has_packed(tmp_path, 3) and packager.poll() is None:
            time.sleep(0.005)
        os.killpg(packager.pid, how)
    assert packager.returncode
    time.sleep(1)
    assert asyncio.run(Folder(tmp_path).listed()) == []


@pytest.fixture
def small_disk(tmp_path):
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=12m", "none", tmp_path], capture_output=True).returncode:
        pytest.skip("it needs root, to mount a small disk")
    yield tmp_path
    subprocess.run(["umount", tmp_path], check=True)


def test_a_disk_that_is_full_for_a_moment_does_not_give_a_title_with_empty_segments(film, small_disk):
    def fill_for_a_moment():
        while not has_packed(small_disk, 20) and not done.is_set():
            time.sleep(0.005)
        with suppress(OSError), (small_disk / "filler").open("wb", buffering=0) as filler:
            while True:
                filler.write(bytes(1_000_000))
        while not has_packed(small_disk, 40) and not done.is_set():
            time.sleep(0.005)
        (small_disk / "filler").unlink()

    done, filling = threading.Event(), threading.Thread(target=fill_for_a_moment)
    filling.start()
    try:
        Encoder(probe(film), 2, "veryfast").make_title(small_disk / "film", lambda *_: None, {500: 90})
    except (VideoError, OSError):
        assert asyncio.run(Folder(small_disk).listed()) == []
    else:
        assert sorted(path.name for path in (small_disk / "film").glob("*.m4s") if not path.stat().st_size) == []
    finally:
        done.set()
        filling.join()
