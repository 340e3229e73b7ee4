"""An exception in anything that the daemon calls between steps ends a real relay, so chaos must call it all."""

import re
from pathlib import Path

from airfare import daemon
from airfare_lab import simulator
from airfare_lab.chaos import watched

OUTSIDE_THE_PROTOCOL = {"rekey", "on_fresh_start"}  # One replaces the keyring, and the other is the daemon's callback.
ONLY_FOR_BORROWERS = {"note_sated"}  # Chaos has none. `tests/protocol/test_sated.py` calls it under faults.


def members(paths, pattern):
    return {name for path in paths for name in re.findall(pattern, path.read_text())}


def test_chaos_uses_every_member_of_a_relay_that_the_daemon_does():
    of_a_relay = r"(?:self|shell|\])\.relay\.(\w+)"
    used = members(Path(daemon.__file__).parent.glob("*.py"), of_a_relay)
    simulated = members([Path(simulator.__file__).with_name("host.py")], r"\brelay\.(\w+)")
    assert "uses" in used
    unused = used - simulated - members([Path(watched.__file__)], r"self\.(\w+)")
    assert unused == OUTSIDE_THE_PROTOCOL | ONLY_FOR_BORROWERS
