"""Chromium, and the stock players that run in it with their default settings. `make player` installs them."""

import sys
from pathlib import Path
from typing import NamedTuple

CHROMIUM = (
    *("chromium", "--no-sandbox", "--disable-gpu", "--no-first-run"),
    *("--disable-background-networking", "--enable-logging=stderr"),
)
MODULES = Path(sys.prefix) / "node_modules"
PAGE = """<!doctype html>
<body style="margin: 0; background: black; overflow: hidden">
<video autoplay muted style="{style}"></video>
<script src="library.js"></script>
<script type="module">
const video = document.querySelector("video");
{prelude}
{play}
</script>
"""


class WebPlayer(NamedTuple):
    library: Path
    play: str  # JavaScript that plays `url` in `video`

    def page(self, style: str, prelude: str) -> str:
        """Returns a page that needs `library.js` beside it. `prelude` is JavaScript that defines `url`."""
        return PAGE.format(style=style, prelude=prelude, play=self.play)


SHAKA = WebPlayer(
    MODULES / "shaka-player/dist/shaka-player.dash.js",
    "shaka.polyfill.installAll(); const it = new shaka.Player(); await it.attach(video); await it.load(url);",
)
WEB_PLAYERS = {
    "hls.js": WebPlayer(
        MODULES / "hls.js/dist/hls.min.js", "const hls = new Hls(); hls.loadSource(url); hls.attachMedia(video);"
    ),
    "dash.js": WebPlayer(
        MODULES / "dashjs/dist/modern/umd/dash.all.min.js",
        "dashjs.MediaPlayer().create().initialize(video, url, true);",
    ),
    "Shaka": SHAKA,
}
