"""One relay as a process: event loop, store, HTTP API, metrics and configuration."""
