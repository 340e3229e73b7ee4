"""The fourth world: real relays whose datagrams and video all cross ns-3's 802.11n."""

from airfare_lab.wifi.ns3 import CannotPlay
from airfare_lab.wifi.world import World, simulate

__all__ = ["CannotPlay", "World", "simulate"]
