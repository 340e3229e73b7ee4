"""Makes a copy of this project that plays the next release, with a new wire format and additions to the store.

python -m tests.releases.next_version FOLDER
"""

import re
import shutil
import sys
from pathlib import Path

from airfare import __version__
from airfare.protocol.transport.message import FORMAT

PROJECT = Path(__file__).parents[2]
MAJOR, MINOR, _ = __version__.split(".")
NEXT_VERSION = f"{MAJOR}.{int(MINOR) + 1}.0"
NEXT_FORMAT = FORMAT + 1


def make_next_version(folder: Path) -> Path:
    """Returns the folder to import it from. The copy has all that its packages are built from."""
    for name in "src", "packaging":
        shutil.copytree(PROJECT / name, folder / name, ignore=shutil.ignore_patterns("*.egg-info", "__pycache__"))
    for name in "pyproject.toml", "constraints.txt", "CHANGELOG.md":
        shutil.copy(PROJECT / name, folder)
    (folder / ".venv").symlink_to(sys.prefix)

    code = folder / "src/airfare"
    _replace(code / "__init__.py", r"^__version__ = .*", f'__version__ = "{NEXT_VERSION}"')
    _replace(code / "protocol/transport/message.py", r"^FORMAT = \d+", f"FORMAT = {NEXT_FORMAT}")
    shutil.copy(Path(__file__).with_name("next_changes.py"), code)
    _replace(code / "daemon/main.py", r"\Z", "\nimport airfare.next_changes\n")
    return folder / "src"


def _replace(path: Path, pattern: str, new: str) -> None:
    text, count = re.subn(pattern, new, path.read_text(), flags=re.MULTILINE)
    assert count == 1, f"{path} has {count} matches for {pattern}"
    path.write_text(text)


if __name__ == "__main__":
    make_next_version(Path(sys.argv[1]))
