"""Real relays, babeld and players in network namespaces, on ns-3's 802.11 in real time."""
