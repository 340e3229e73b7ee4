import subprocess
import time

from airfare_lab.clip import LAYERS, cached_clip, channel
from airfare_video.manifests.title import MANIFEST
from tests.video.titles import read_title, steers_to_each_rendition


def test_the_demos_clip_becomes_a_live_channel_with_a_layer_for_each_rendition(tmp_path):
    clip = cached_clip(lambda step, share: None)
    with subprocess.Popen(channel(clip, tmp_path), stdin=subprocess.DEVNULL) as feed:
        while not (tmp_path / MANIFEST).exists() and feed.poll() is None:
            time.sleep(0.05)
        feed.kill()
    title = read_title(tmp_path)
    assert 'type="dynamic"' in (tmp_path / MANIFEST).read_text()
    assert len(title.ladder) == len(LAYERS) and title.sounds
    assert steers_to_each_rendition(title)
