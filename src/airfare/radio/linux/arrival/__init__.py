"""Stalls a stream whose packets do not arrive, although its route and its relays are in order. Begin with `watch`."""
