"""Runs programs that we did not write: network namespaces, nginx and browsers. The lab and the tests share it."""
