"""The one kind of error that the `airfare` command reports without a traceback."""


class UserError(Exception):
    """Something that the user must mend, such as a bad file. The message is one line, and says what is wrong."""
