"""The one kind of error that the `airfare` command reports without a traceback."""


class UserError(Exception):
    """A problem that the user must fix, such as a bad file. The message is one line, and says what is wrong."""
