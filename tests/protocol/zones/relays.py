"""What the tests of zones have in common."""

from functools import partial

from airfare.protocol.allocation.policy import Policy
from airfare.protocol.relay import Relay
from tests.protocol.meshes import link

SECOND_RADIO = link("sz", channel=6)
"""It makes s the steward of all within four links."""

make_relay = partial(Relay, policy=Policy())
