"""The limit on a process's open files."""

import resource

MAX_FILES = 65_536


def raise_file_limit() -> int:
    """Raises the limit, since each sender and each polled radio takes a file. Returns the new limit."""
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    limit = max(soft, MAX_FILES if hard == resource.RLIM_INFINITY else min(hard, MAX_FILES))
    resource.setrlimit(resource.RLIMIT_NOFILE, (limit, hard))
    return limit
