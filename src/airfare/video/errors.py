"""What can be wrong with a video, a title or the place to serve it."""


class VideoError(Exception):
    """One line for the user."""
