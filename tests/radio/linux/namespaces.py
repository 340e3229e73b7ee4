"""What the tests in network namespaces need of the machine."""

import os
import shutil
import subprocess

import pytest


def require(*programs):
    """Skips the test, saying why. CI has no such excuse."""
    missing = [program for program in ("ip", "tc", "nft", "setpriv", *programs) if not shutil.which(program)]
    if os.geteuid() != 0:
        reason = "network namespaces need root"
    elif subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode:
        reason = "this system allows no network namespaces"
    elif missing:
        reason = f"needs {', '.join(missing)} (apt-get install babeld iproute2 nftables)"
    else:
        return
    (pytest.fail if os.environ.get("CI") and os.geteuid() == 0 else pytest.skip)(reason)
