"""The allocator, free of sockets, clocks and disks. `relay.Relay` is its one entrance."""
