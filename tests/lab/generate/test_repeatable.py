import os
import subprocess
import sys

import pytest


@pytest.mark.slow
def test_a_seed_gives_the_same_valley_in_every_process(tmp_path):
    for hash_seed in "12":
        command = [sys.executable, "-c", "from airfare.cli import main; main()", "generate", "thousand"]
        subprocess.run([*command, tmp_path / hash_seed], env=os.environ | {"PYTHONHASHSEED": hash_seed}, check=True)
    assert (tmp_path / "1").read_bytes() == (tmp_path / "2").read_bytes()
