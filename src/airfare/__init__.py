"""Fair video rates on a community wireless mesh, from prices and with no controller."""

__version__ = "4.0.0"
