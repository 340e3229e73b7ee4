"""Other policies, which run on real relays in place of the rooftops' own."""

from collections.abc import Callable
from functools import partial

from airfare.protocol.policy.rules import Policy
from airfare.protocol.relay import Relay


class WithoutDeals(Policy):
    deals = False


POLICIES: dict[str, Callable[[], Policy]] = {
    "airfare": Policy,
    "no-deals": WithoutDeals,
}


def relays_with(policy: str) -> Callable[..., Relay]:
    """What the simulator takes as `make_relay`."""
    return partial(Relay, policy=POLICIES[policy]())
