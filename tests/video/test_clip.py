import subprocess
import time

from airfare.video.clip import LAYERS, cached_clip, channel
from airfare.video.title import MANIFEST, read_title


def test_the_demos_clip_becomes_a_live_channel_with_a_layer_for_each_rendition(tmp_path):
    clip = cached_clip(lambda step, share: None)
    with subprocess.Popen(channel(clip, tmp_path), stdin=subprocess.DEVNULL) as feed:
        while not (tmp_path / MANIFEST).exists() and feed.poll() is None:
            time.sleep(0.05)
        feed.kill()
    title = read_title(tmp_path / MANIFEST)
    assert 'type="dynamic"' in (tmp_path / MANIFEST).read_text()
    assert len(title.ladder) == len(LAYERS) and title.manifest.has_audio
    assert tuple(title.max_bitrate(kbps) for kbps, _ in title.ladder) == title.manifest.media_kbps
