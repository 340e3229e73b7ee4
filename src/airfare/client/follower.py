"""The rules by which a sender applies grants, with no I/O. The simulator and the real client both run them.

- A grant is applied only if its version is higher than the last one's, and never after a final state.
- While its home's heartbeats are late or old, the sender keeps to its base layer. It numbers the fall and the return
  with the grant's spare versions. When those have run out, it needs a `Refresh` to return.
- When its home goes quiet or the connection drops, the sender stalls itself, under the version that it has.
- After that, it applies no active grant until the home has answered a `Refresh`, because the grant may have waited
  in a buffer while the mesh gave its airtime to other streams.

Each method that returns a grant returns the change to report, or None if there is none.
"""

from msgspec.structs import replace

from airfare.model.stream import SPARE_VERSIONS, VERSION_STEP, Cause, Grant, Refresh, Reply, Result, State, Why


def stalled(grant: Grant) -> Grant:
    """Returns what a sender applies in place of a grant that it can no longer trust."""
    return Grant(grant.stream, grant.version, State.STALLED, cause=Cause(Why.UNREACHABLE))


class Follower:
    """Tracks which grant the sender of one stream should apply."""

    def __init__(self, stream: str) -> None:
        self.stream = stream
        self.grant: Grant | None = None
        """The grant that the sender is applying."""
        self.receipt: str | None = None
        """The latest, with which a home can restore what it has lost of the stream."""
        self._receipts_version = (0, 0)
        self._newest: Grant | None = None
        self._granted_kbps, self._spare = 0.0, 0  # by the latest grant that it has applied, and the versions left
        self._is_unsure = False
        self._lost = False
        self._asking = False

    @property
    def ended(self) -> bool:
        return self.grant is not None and self.grant.state.final

    @property
    def is_stuck_at_base(self) -> bool:
        """Whether it is sure of its home again, but has no version left under which to return."""
        return not (self._is_unsure or self._spare) and self.grant is not None and bool(self.grant.base_kbps)

    @property
    def request(self) -> Refresh:
        """A `Refresh` with the last version and receipt, from which a home can tell whether its disk is out of date."""
        return Refresh(self.stream, self.grant.version if self.grant else None, self.receipt)

    def apply(self, grant: Grant) -> Grant | None:
        """Takes a grant, whether it was pushed or came with a reply."""
        if grant.receipt and grant.version >= self._receipts_version:
            self.receipt, self._receipts_version = grant.receipt, grant.version
        if self._newest is None or grant.version > self._newest.version:
            self._newest = grant
        newest = self._newest
        if self.ended or (self.grant and newest.version <= self.grant.version):
            return None
        if self._lost and newest.kbps:
            return None
        self.grant, self._granted_kbps, self._spare = newest, newest.kbps, SPARE_VERSIONS
        return self.set_unsure(self._is_unsure) or newest

    def set_unsure(self, is_unsure: bool) -> Grant | None:
        """Falls to the base layer because a cut may be held up on its way, or returns once none can be."""
        self._is_unsure = is_unsure
        if not (self.grant and self.grant.base_kbps and self._spare):
            return None
        kbps, (epoch, counter) = self.grant.base_kbps if is_unsure else self._granted_kbps, self.grant.version
        if kbps == self.grant.kbps:
            return None
        self._spare -= 1
        self.grant = replace(self.grant, version=(epoch, counter + VERSION_STEP), kbps=kbps)
        return self.grant

    def lose(self) -> Grant | None:
        """Stalls the stream because the home is silent or disconnected, and abandons any pending `Refresh`."""
        if self.grant is None or self.ended:
            return None
        self._lost, self._asking = True, False
        if self.grant.state is State.STALLED and not self.grant.kbps:
            return None
        self.grant = stalled(self.grant)
        return self.grant

    def set_doubt(self, is_in_doubt: bool) -> Grant | None:
        """Says in the sender's own stall whether its home is waiting for a replica. The version stays the same."""
        if self.grant is None or self.ended or not self._lost or bool(self.grant.in_doubt) == is_in_doubt:
            return None
        self.grant = stalled(self.grant)
        if is_in_doubt:
            self.grant = replace(self.grant, cause=Cause(Why.RESTARTED), in_doubt=True)
        return self.grant

    def refresh(self) -> Refresh | None:
        """Returns the request to send once the home is back, or None if none is needed or one is pending."""
        if not self._lost or self._asking or self.ended:
            return None
        self._asking = True
        return self.request

    def refreshed(self, reply: Reply) -> Grant | None:
        """Takes the answer to a `Refresh`. After `unavailable`, `refresh` asks again."""
        asked, self._asking = self._asking, False
        if reply.grant is None or reply.result is Result.UNAVAILABLE:
            return None
        self._lost = self._lost and not asked
        return self.apply(reply.grant)
