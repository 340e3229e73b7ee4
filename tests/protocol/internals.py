"""The few ways in which scenario tests reach inside a relay. None depends on how its roles are put together."""

import sys

from airfare.protocol.flows.pulses import Pulses


def lower_limit(monkeypatch, name, value):
    """Sets a constant in every module of the protocol that has it, so that a small scenario reaches a large limit."""
    modules = [module for path, module in sys.modules.items() if path.startswith("airfare.protocol.")]
    users = [module for module in modules if hasattr(module, name)]
    assert users, f"the protocol has no limit called {name}"
    for module in users:
        monkeypatch.setattr(module, name, value)


def watch_pulses(monkeypatch, kind=Pulses):
    """Returns a dictionary that will hold the `Pulses` of each relay that starts from now on, by the relay's name."""
    found, init = {}, kind.__init__

    def noting_init(pulses, peers, *more):
        init(pulses, peers, *more)
        found[peers.name] = pulses

    monkeypatch.setattr(kind, "__init__", noting_init)
    return found
