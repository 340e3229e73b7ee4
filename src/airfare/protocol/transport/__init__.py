"""The transport between neighbours: authenticated datagrams, failure detection, and replicated tables."""
