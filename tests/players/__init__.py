"""Stock players over seven hops of real relays. `make players` runs it, and docs/video.md has its table."""
