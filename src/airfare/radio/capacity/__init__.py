"""Finds what each link can really carry. Everything here is free of sockets and clocks."""
