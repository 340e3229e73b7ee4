"""Failures that the scenario format cannot express."""

import math
from enum import Enum, auto

from msgspec import Struct


class OneWayLoss(Struct, frozen=True):
    """For a while, this share of what `relay` sends does not reach `to`."""

    relay: str
    to: str
    begin: float
    end: float
    loss: float


class DiskState(Enum):
    FULL = auto()  # a write fails and changes nothing
    FAILING = auto()  # a write fails, and may have been saved all the same
    SLOW = auto()  # a write takes seconds


class DiskTrouble(Struct, frozen=True):
    relay: str
    begin: float
    end: float
    state: DiskState


class ClockJump(Struct, frozen=True):
    """The wall clock of the senders at `relay` jumps."""

    relay: str
    t: float
    by_s: float


class SlowProcessor(Struct, frozen=True):
    """For a while, computing takes time at `relay`. Meanwhile its outputs are delayed and its inputs wait.

    `event_s` is charged for each input, poll and output. `call_s` is charged for each function call that the relay
    makes, which shows work that grows faster than its inputs do. Counting calls makes a run several times slower, and
    the count may differ a little between versions of Python. A call takes about 0.5 microseconds on a server.
    """

    relay: str
    begin: float = -math.inf
    end: float = math.inf
    event_s: float = 0.0
    call_s: float = 0.0
    longest_s: float = math.inf  # the most that is charged for one poll, with the inputs before it
    # False hides it from the relay's readings of its speed, which tests the margin beyond the limit that they set.
    is_measured: bool = True


class Habits(Struct, frozen=True):
    """How the senders make their requests, within what docs/api.md allows."""

    # Gains a test of numbered requests; what that finds was not measured. Off so that a plain run has the simplest
    # sender that the API allows. Turn it on, as chaos does, to test the order of requests. See
    # journal/bugs/late-caps.md.
    like_the_library: bool = False  # they number their requests, and follow a stream as soon as it is admitted
    # This and the other shares gain tests of requests that race; what each finds was not measured. They are 0 so that a
    # plain run has only its scenario's requests. Raise them, as chaos does, to test the order of requests. See
    # journal/bugs/late-caps.md.
    late_copies: float = 0.0  # the share of attempts that arrive once more, up to half a minute later
    second_client: float = 0.0  # the share of answers after which somebody else follows, asks why or repeats a request
    follow_within_s: float = 0.0  # of finding their home again
    show_versions: bool = True  # and receipts, when they follow a stream
    new_names: bool = True  # their starts say that the name is new, as the gate's and the origin's do
    hang_ups: float = 0.0  # the share of a start's attempts that are given up early, and made again
    onlookers: float = 0.0  # the share of starts that somebody else lists or asks about until they are answered
    # These streams start with this weight, and revise it to their scenario's as the first step of their first cap.
    first_weights: dict[str, float] = {}


class Hazards(Struct, frozen=True):
    losses: tuple[OneWayLoss, ...] = ()
    disks: tuple[DiskTrouble, ...] = ()
    jumps: tuple[ClockJump, ...] = ()
    # Each hazard gains a test of a fault that a scenario cannot describe: overhearing, for one, showed a false stall in
    # seed 41273. What each finds was not measured. All are off so that a plain run has only its scenario's faults. Turn
    # them on to hunt bugs, as chaos does in some of its runs. See journal/what-chaos-found.md.
    power_cuts: bool = False  # a crash closes no connection, so senders learn of it only from the silence
    overhearing: bool = False  # a datagram reaches every relay in range, not only its addressees
    replayed: float = 0.0  # the share of datagrams that an eavesdropper replays, up to half a minute later
    processors: tuple[SlowProcessor, ...] = ()
    unsynced_kept: float = 0.5  # the chance that a write which is interrupted or fails is on the disk all the same
    habits: Habits = Habits()
    # Gains a test of disks that are restored from a backup; what that finds was not measured. Off because it must keep
    # every earlier state of the disk. Turn it on, as chaos does, to test the ledger. See
    # journal/bugs/a-forced-change-of-replicas.md.
    backups: bool = False  # an old disk is as it was at any earlier time, and not 10 s before the crash
    # Gains a test of the wait that tells a reboot from a clone. Off because a real reboot takes so long that neighbours
    # have missed the relay, and do not wait. Chaos turns it on. See journal/slow-relays-and-second-boxes.md.
    reboots: bool = False  # every restart is on a new boot of the kernel, however quick
    # Gains a test of a relay that fetches its ledger while its radio looks around. It is 0 because the audit counts the
    # promised times from the restart. Chaos sets a short one. See journal/a-gateway-that-recovers-in-time.md.
    settle_s: float = 0.0  # for which a relay that has lost its disk gets only previews


NO_HAZARDS = Hazards()
