"""The folder that an origin serves."""

from pathlib import Path

MEDIA_TYPES = {
    ".mpd": "application/dash+xml",
    ".m4s": "video/iso.segment",
    ".mp4": "video/mp4",
    ".m4v": "video/mp4",
    ".cmfv": "video/mp4",
    ".m4a": "audio/mp4",
    ".cmfa": "audio/mp4",
    ".webm": "video/webm",
    ".vtt": "text/vtt",
}


class Library:
    def __init__(self, folder: Path) -> None:
        self.folder = folder.resolve()

    def find(self, name: str) -> Path | None:
        """Only media, nothing hidden, and nothing that a link leads to outside the folder."""
        try:
            path = (self.folder / name).resolve()
            hidden = any(part.startswith(".") for part in path.relative_to(self.folder).parts)
            return path if path.suffix in MEDIA_TYPES and not hidden and path.is_file() else None
        except (OSError, ValueError, RuntimeError):
            return None

    def manifest_of(self, path: Path) -> Path | None:
        """The one beside a file, or in the nearest folder above it."""
        for folder in path.relative_to(self.folder).parents:
            if manifest := min((self.folder / folder).glob("*.mpd"), default=None):
                return manifest
        return None

    def manifests(self) -> list[Path]:
        return sorted(path for path in self.folder.rglob("*.mpd") if self.find(str(path)))
