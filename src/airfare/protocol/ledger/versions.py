"""A grant's version includes a version of the ledger, so that a sender can show that a disk is stale.

The grant (3, 41_000_017) is of incarnation 3, and the 17th since the ledger's version (3, 41) was committed.
"""

from airfare.model.stream import Version

GRANTS_PER_WRITE = 1_000_000


def next_grant_version(last: Version, committed: Version) -> Version:
    following = last[0], last[1] + 1
    first_since_commit = committed[0], committed[1] * GRANTS_PER_WRITE
    return max(following, first_since_commit)


def ledger_version_of(grant: Version) -> Version:
    return grant[0], grant[1] // GRANTS_PER_WRITE


def running_out(grant: Version, written: Version) -> bool:
    """Whether half of the grant versions that follow a write are used. An empty write then makes room for more."""
    return grant >= (written[0], written[1] * GRANTS_PER_WRITE + GRANTS_PER_WRITE // 2)
