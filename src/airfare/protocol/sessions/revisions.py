"""Changes a stream's ladder and weight in place.

The terms of a path are fixed, so new terms get a path of their own, with a second session: the *trial*. Stewards count
only the larger of a stream's paths. The stream runs on its old path until the trial has its airtime, and then switches.

| the new base layer | the trial                                                                                   |
| ------------------ | ------------------------------------------------------------------------------------------- |
| is higher          | applies as a start does, for what it adds. The revision or its refusal is saved only then   |
| is not higher      | begins once the revision is saved, as an admitted stream's path                             |

A higher base layer has its seat for as long as the ledger has it written, so a pause cannot take that away.
A cap comes before a revision that is not yet written, and after one that is.
"""

from msgspec.structs import replace

from airfare.model.ladder import layers_under
from airfare.model.stream import BUSY, NEW_NUMBER, Reply, Result, Revise, Stream
from airfare.protocol.clock import Clock
from airfare.protocol.ledger import Ledger, Verdict
from airfare.protocol.sessions.account import Account
from airfare.protocol.sessions.accounts import Accounts
from airfare.protocol.sessions.constants import SAVING_S
from airfare.protocol.sessions.session import SENDING, UNDECIDED, Orders, SessionPhase
from airfare.protocol.sessions.waiters import Waiter, Waiters

UNADMITTED = *UNDECIDED, SessionPhase.REFUSED


class Revisions:
    def __init__(self, clock: Clock, ledger: Ledger, accounts: Accounts, waiters: Waiters) -> None:
        self._clock, self._ledger, self._accounts, self._waiters = clock, ledger, accounts, waiters

    def judge(self, account: Account, revise: Revise) -> None:
        """Begins to find out whether a higher base layer fits."""
        stream = replace(account.stream, ladder=revise.ladder, weight=revise.weight)
        self._accounts.begin_trial(account, stream, SessionPhase.APPLYING).revise = revise

    def on_request(self, account: Account, revise: Revise) -> None:
        """A retry keeps the trial of its terms going. Any other revision waits for that trial's end."""
        if (trial := account.trial) and trial.revise and revise.asks_for(trial.stream):
            if trial.session.phase in UNDECIDED and self._ledger.ask(revise).verdict is Verdict.JUDGE:
                trial.revise = max(trial.revise, revise, key=lambda each: each.number or NEW_NUMBER)
            trial.session.on_retry()
            account.wake.within(0)

    def step(self, account: Account) -> bool:
        """Returns whether a trial has ended, so that the requests which have waited for it can go on."""
        row, had_a_trial = account.row, account.trial is not None
        if row is None or not row.is_live or (row.revision is account.revision and not had_a_trial):
            return False
        if account.awaits_new_terms:
            trial = self._step_admitted(account, row.revised_stream)
            if trial.layers or not account.session.layers or trial.session.phase is SessionPhase.PREEMPTED:
                self._accounts.switch_to_trial(account, trial)
            return account.trial is None
        account.revision = row.revision
        if (written := self._ledger.as_written(row).revised_stream).ladder[0][0] > account.stream.ladder[0][0]:
            self._step_admitted(account, written)
        elif account.trial and not self._step_applying(account, account.trial):
            account.end_trial()
        return had_a_trial and account.trial is None

    def _step_applying(self, account: Account, trial: Account) -> bool:
        """Returns whether the trial goes on.

        A revision that is written cannot be refused any more, so its path takes its seat in the same step. While the
        ledger is saving a cap, the trial only keeps its reservation, and is then judged against that cap.
        """
        if (revise := trial.revise) is None:
            return False
        if trial.session.phase is not SessionPhase.REFUSED:
            verdict = self._ledger.ask(revise).verdict
            self._step_session(account, trial, may_run=verdict is Verdict.JUDGE)
            if verdict not in (Verdict.JUDGE, Verdict.SAVING) or not trial.top:
                return False
        if trial.session.phase in UNDECIDED:
            return True
        if trial.session.is_dropped_undecided:
            self._answer(self._waiting_for(trial), BUSY)
            return False
        verdict = self._ledger.ask(revise, fits=trial.session.phase is not SessionPhase.REFUSED).verdict
        if verdict is Verdict.REFUSED:
            self._answer(self._waiting_for(trial, revise), Reply(Result.REFUSED, cause=trial.session.cause))
        return verdict is Verdict.SAVING

    def _step_admitted(self, account: Account, terms: Stream) -> Account:
        """Returns the trial of terms that are written. It has the stream's rank, even if its room has gone since."""
        trial = account.trial
        if trial is None or trial.stream != terms or trial.session.phase in UNADMITTED:
            phase = SessionPhase.STALLED if account.session.phase in SENDING else account.session.phase
            trial = self._accounts.begin_trial(account, terms, phase)
        self._step_session(account, trial, may_run=True)
        return trial

    def _step_session(self, account: Account, trial: Account, may_run: bool) -> None:
        """Until the switch, the trial asks for no more than the stream sends already, or else for its base layer."""
        trial.row, trial.grant, trial.is_ending = account.row, account.grant, account.is_ending
        sent_layers = layers_under(trial.stream.ladder, account.grant.kbps) if account.grant else 0
        top, since = min(trial.top, max(sent_layers, 1)), trial.session.since
        orders = Orders(top, may_run, since + SAVING_S, False, since, is_awaited=True, has_rank=account.has_rank)
        trial.session.step(orders)
        trial.ascend(self._clock.now)

    def _waiting_for(self, trial: Account, attempt: Revise | None = None) -> list[Waiter]:
        """Returns those that ask for the trial's terms. With `attempt`, only those that have its number."""
        return [
            waiter
            for waiter in self._waiters.named(trial.stream.name)
            if isinstance(request := waiter.request, Revise) and request.asks_for(trial.stream)
            if attempt is None or request.number == attempt.number
        ]

    def _answer(self, waiters: list[Waiter], reply: Reply) -> None:
        for waiter in waiters:
            self._waiters.answer(waiter, reply)
