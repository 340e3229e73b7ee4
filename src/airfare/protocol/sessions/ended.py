"""The accounts of the streams that have ended. A home may remember fifteen times as many as are running.

Hardly any is asked about again. So all but the latest are kept in a short form, which takes a tenth of the memory.
"""

from collections.abc import Iterator
from itertools import chain

from msgspec import Struct

from airfare.model.stream import Grant, Version
from airfare.protocol.clock import Alarm
from airfare.protocol.ledger import Row
from airfare.protocol.sessions.account import Account, last_grant
from airfare.protocol.sessions.constants import LATEST_ENDED
from airfare.protocol.sessions.session import Session


class _Summary(Struct, frozen=True, gc=False):
    row: Row
    epoch: int  # This and the next are the version of its last grant.
    count: int
    may_have_seats: bool
    has_had_a_receipt: bool

    @property
    def grant(self) -> Grant:
        return last_grant(self.row, (self.epoch, self.count))


class EndedAccounts:
    def __init__(self, home: str, session: Session, wake: Alarm) -> None:
        """The `session` and the `wake` stand in for those of all ended streams."""
        self._home, self._session, self._wake = home, session, wake
        self._accounts: dict[str, Account] = {}
        self._summaries: dict[str, _Summary] = {}
        self._latest: dict[str, None] = {}  # the names that were last put among the accounts, oldest first

    def __len__(self) -> int:
        return len(self._accounts) + len(self._summaries)

    def get(self, name: str) -> Account | None:
        if summary := self._summaries.pop(name, None):
            self.add(self._account_of(summary))
        return self._accounts.get(name)

    def listing(self) -> Iterator[tuple[Row, Grant]]:
        """It shows this instant, however slowly it is read. An ended stream's row and grant keep their meaning."""
        summaries, accounts = list(self._summaries.values()), list(self._accounts.values())
        latest = ((each.row, each.grant) for each in accounts if each.row and each.grant)
        return chain(((each.row, each.grant) for each in summaries), latest)

    def add(self, account: Account) -> None:
        name = account.stream.name
        self._accounts[name], self._latest[name] = account, None
        if len(self._latest) > LATEST_ENDED:
            self._summarize(next(iter(self._latest)))

    def remember(self, row: Row, version: Version) -> None:
        """Adds a stream that had ended before this run heard of it."""
        summary = _Summary(row, *version, may_have_seats=True, has_had_a_receipt=False)
        if len(self._latest) < LATEST_ENDED:
            self.add(self._account_of(summary))
        else:
            self._summaries[row.name] = summary

    def discard(self, name: str) -> None:
        for table in self._accounts, self._summaries, self._latest:
            table.pop(name, None)

    def shrink(self, account: Account) -> None:
        account.shrink(self._session, self._wake)

    def take_over(self, old: "EndedAccounts") -> None:
        self._accounts, self._summaries, self._latest = old._accounts, old._summaries, old._latest
        for account in self._accounts.values():  # The old ones would keep the relay's whole former state in memory.
            account.session, account.wake = self._session, self._wake

    def _summarize(self, name: str) -> None:
        """An account stays as it is if it has a session of its own, or its sender has yet to be told of its end."""
        del self._latest[name]
        account = self._accounts[name]
        if account.session is self._session and (row := account.row) and account.grant:
            summary = _Summary(row, *account.grant.version, account.may_have_seats, account.granted_row is row)
            if summary.grant == account.grant:
                self._summaries[name] = summary
                del self._accounts[name]

    def _account_of(self, summary: _Summary) -> Account:
        account = Account(self._home, summary.row.revised_stream, summary.row)
        self.shrink(account)
        account.is_ending, account.grant, account.may_have_seats = True, summary.grant, summary.may_have_seats
        account.granted_row = summary.row if summary.has_had_a_receipt else None
        return account
