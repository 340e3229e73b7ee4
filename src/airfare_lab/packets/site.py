"""A plain HTTPS server, which has never heard of airfare: one film in DASH, an endless file, and a page."""

import shutil
import subprocess
from pathlib import Path

import msgspec

from airfare.model.ladder import Ladder
from airfare_lab.clip import LAYERS, cached_clip
from airfare_lab.harness.namespace import Namespace
from airfare_lab.harness.nginx import configure_nginx
from airfare_video.manifests.title import LADDER, MANIFEST
from airfare_video.packager import ffmpeg
from airfare_video.packager.encode import SILENCE, dash_output

ADDRESS = "198.51.100.2"
FILM_PATH = f"/film/{MANIFEST}"
FILE_URL, PIECES_URL, PAGES_URL = (f"https://{ADDRESS}/{path}" for path in ("endless", "piece?[1-9999]", "page?[1-99]"))
SEGMENT_S = 2.0
FILE_BYTES = {"endless": 10**11, "piece": 2**20, "page": 2**20}  # they are sparse

SERVER = "listen 443 ssl; ssl_certificate {folder}/cert.pem; ssl_certificate_key {folder}/key.pem; root {folder};"


class Site:
    def __init__(self, folder: Path, film_s: float) -> None:
        """The film is the demo's clip, over and over."""
        self.film, self._folder = folder / "film", folder
        self.film.mkdir(parents=True)
        clip = cached_clip(lambda step, done: None)
        renditions = sorted(clip.glob("*.mp4"), key=lambda path: int(path.stem))
        inputs = [word for path in renditions for word in ("-stream_loop", "-1", "-i", str(path))]
        output = *dash_output(len(renditions), SEGMENT_S), "-t", str(film_s), str(self.film / MANIFEST)
        ffmpeg.run([*inputs, *SILENCE, *output])
        shutil.copy(clip / LADDER, self.film)
        ladder = msgspec.json.decode((clip / LADDER).read_bytes(), type=Ladder)
        self.quality = {LAYERS[int(path.stem)]: vmaf for path, (_, vmaf) in zip(renditions, ladder, strict=True)}
        """The VMAF of each rendition, by its height."""
        for name, size in FILE_BYTES.items():
            with (folder / name).open("wb") as file:
                file.truncate(size)
        self._nginx = configure_nginx(folder, SERVER.format(folder=folder))
        request = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=site -keyout key.pem -out cert.pem"
        subprocess.run(request.split(), cwd=folder, check=True, capture_output=True)

    def serve(self, namespace: Namespace) -> None:
        namespace.spawn(self._nginx, self._folder / "nginx.log")
