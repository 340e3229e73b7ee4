"""A plain web server, which knows nothing of airfare."""

from pathlib import Path

CONFIGURATION = """daemon off;
master_process off;
pid {folder}/nginx.pid;
events {{}}
http {{
    access_log off;
    types {{ application/dash+xml mpd; application/vnd.apple.mpegurl m3u8; video/mp4 m4s; }}
    {http}
    server {{ {server} }}
}}
"""


def configure_nginx(folder: Path, server: str, http: str = "") -> list[object]:
    """Writes a configuration whose one server has these directives, and returns the command that runs it."""
    path = folder / "nginx.conf"
    path.write_text(CONFIGURATION.format(folder=folder, server=server, http=http))
    return ["nginx", "-e", "stderr", "-c", path]
