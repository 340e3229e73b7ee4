"""Fair video rates on a community wireless mesh, from prices and with no controller."""

__version__ = "2.0.0"
