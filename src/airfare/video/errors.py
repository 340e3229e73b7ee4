"""Kept apart, so that a relay's command line can name it and load no more."""


class VideoError(Exception):
    """One line for the user."""
