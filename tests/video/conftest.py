import random
from pathlib import Path

import pytest

MANIFEST = """<MPD xmlns="urn:mpeg:dash:schema:mpd:2011"><Period>
  <AdaptationSet mimeType="video/mp4">
    <Representation id="high" bandwidth="3100000"/>
    <Representation id="low" bandwidth="340000"/>
    <Representation id="middle" bandwidth="740000"/>
  </AdaptationSet>
  <AdaptationSet contentType="audio"><Representation id="sound" bandwidth="48000"/></AdaptationSet>
</Period></MPD>"""


@pytest.fixture
def title(tmp_path: Path) -> Path:
    """A folder whose layers are 500, 1000 and 3950 kbps."""
    folder = tmp_path / "title"
    folder.mkdir()
    (folder / "manifest.mpd").write_text(MANIFEST)
    (folder / "small.m4s").write_bytes(random.Random(1).randbytes(5000))
    (folder / "large.m4s").write_bytes(bytes(5_000_000))
    return folder
