"""The allocation protocol, which uses no sockets, clocks or disks. `relay.Relay` is its only entry point."""
