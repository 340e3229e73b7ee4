"""Makes the kernel hold the HTB classes and nftables tables that `shaping` describes, and reads their counters."""
