"""Authentic datagrams, liveness, and tables mirrored between neighbours."""
