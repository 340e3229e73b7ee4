"""Queues that delay one direction of a simulated link."""

from airfare_lab.simulator.transmitter import Address


def add_queue(simulation, ends, seconds_at):
    """Holds each datagram from the first of `ends` to the second for `seconds_at(t)` more."""
    transmitter = simulation.hosts[ends[0]].transmitter
    address = transmitter._addresses[ends[1]]
    queued = Address(address.index, lambda entry: address.post((entry[0] + seconds_at(entry[0]), *entry[1:])))
    transmitter._addresses = {**transmitter._addresses, ends[1]: queued}
