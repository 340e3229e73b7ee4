"""A second file system, for relays that run as root."""

import subprocess
import tempfile
from contextlib import contextmanager


@contextmanager
def mounted_disk():
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", folder], check=True)
        try:
            yield folder
        finally:
            subprocess.run(["umount", "--lazy", folder], check=True)
