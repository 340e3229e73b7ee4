"""How limits become kernel state: nftables picks each packet's class, and an HTB queue gives each class its rate."""
