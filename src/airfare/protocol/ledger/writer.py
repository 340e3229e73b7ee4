"""A home that has recovered its ledger, and is its only writer. Each step takes a state and returns the next.

    phase    event                                                  next
    -------  -----------------------------------------------------  ------------------------------------------------
    FENCING  its disk and a write quorum have synced the fence      WRITING, first of all what it has recovered
    WRITING  a session changes                                      a new version
    WRITING  its disk and a write quorum have synced a version      that version is committed
    either   a neighbour has a version that would outrank its own   FENCING, above that

Witnesses change by joint consensus, in either phase.

    witnesses  event                                                next
    ---------  ---------------------------------------------------  ------------------------------------------------
    none       a neighbour reports                                  one set
    one set    a witness is lost, or there is room for another      joint: the old set and the new each need a quorum
    joint      a version is committed by both sets                  the new set alone
    joint      the change has been on its disk for `ROLLBACK_S`     the new set alone

The last row is how a home goes on when most of its witnesses are dead. They do not know that they were replaced, and
would mislead a recovery that asked only them. But by then even an old disk of the home's names the new set as well.
"""

import math
from collections.abc import Mapping, Sequence
from enum import Enum, auto
from typing import NamedTuple

from msgspec.structs import replace

from airfare.model.stream import NEVER_SAVED, Version
from airfare.protocol.constants import ROLLBACK_S, WITNESSES
from airfare.protocol.ledger.quorum import configurations, members, reached_by_write_quorum
from airfare.protocol.wire import DiskState, Manifest, Report

_NOTHING = Manifest()


class Phase(Enum):
    FENCING = auto()
    WRITING = auto()


class Writer(NamedTuple):
    phase: Phase
    manifest: Manifest  # as it is to be on the home's own disk
    committed: Version = NEVER_SAVED
    configured: Version | None = None  # this incarnation's first version under the present witnesses
    joint_since: float = math.inf  # when its own disk had synced the change of witnesses that is under way


class View(NamedTuple):
    synced: Manifest  # on the home's own disk
    reports: Mapping[str, Report]
    reachable: Sequence[str]  # linked neighbours that are up, the best link first
    now: float


def begin(recovered: Manifest) -> Writer:
    return Writer(Phase.FENCING, recovered)


def write(writer: Writer) -> tuple[Writer, Version]:
    """Takes a change to the sessions. It is safe once the version returned is committed."""
    manifest = writer.manifest
    if writer.phase is Phase.FENCING:
        return writer, (manifest.fence, 1)
    version = manifest.fence, manifest.version[1] + 1
    return writer._replace(manifest=replace(manifest, version=version)), version


def advance(writer: Writer, view: View) -> Writer:
    """Takes the first step that is due, or returns the same state if none is."""
    for step in (_outbid, _finish_fence, _commit, _leave_joint, _change_witnesses):
        if after := step(writer, view):
            _check(writer, after)
            return after
    return writer


def offer(writer: Writer, name: str, report: Report | None) -> Manifest | None:
    """What a neighbour should store next: the fence, a replica, or a signpost to the witnesses."""
    manifest = writer.manifest
    if name in members(manifest):
        return manifest if writer.phase is Phase.WRITING else Manifest(manifest.fence)
    settled = _configuration_committed(writer) and not manifest.former
    if not settled or report is None:
        return None
    if report.manifest.signpost and report.manifest.witnesses == manifest.witnesses:
        return None
    assert writer.configured
    return replace(manifest, version=writer.configured, signpost=True)


def _outbid(writer: Writer, view: View) -> Writer | None:
    """A replica that an inexact recovery overlooked must not be preferred by the next recovery."""
    manifest = writer.manifest
    versions = [report.manifest.version for report in view.reports.values()]
    highest = max(versions, default=NEVER_SAVED)
    if highest <= max(manifest.version, (manifest.fence, 0)):
        return None
    return writer._replace(phase=Phase.FENCING, manifest=replace(manifest, fence=highest[0] + 1), configured=None)


def _finish_fence(writer: Writer, view: View) -> Writer | None:
    """No version is written under an incarnation until every later recovery is sure to learn of that incarnation."""
    manifest = writer.manifest
    if writer.phase is not Phase.FENCING or not manifest.witnesses:
        return None
    fences = [view.synced.fence]
    for witnesses in configurations(manifest):
        fences.append(reached_by_write_quorum(_synced_at(name, view).fence for name in witnesses))
    if min(fences) < manifest.fence:
        return None
    first = manifest.fence, 1
    return writer._replace(phase=Phase.WRITING, manifest=replace(manifest, version=first), configured=first)


def _commit(writer: Writer, view: View) -> Writer | None:
    manifest = writer.manifest
    if writer.phase is not Phase.WRITING:
        return None
    versions = [view.synced.version]
    for witnesses in configurations(manifest):
        versions.append(reached_by_write_quorum(_synced_at(name, view).version for name in witnesses))
    version = min(versions)
    if version <= max(writer.committed, (manifest.fence, 0)):
        return None
    return writer._replace(committed=version)


def _leave_joint(writer: Writer, view: View) -> Writer | None:
    manifest = writer.manifest
    if not manifest.former:
        return None
    if _configuration_committed(writer) or view.now >= writer.joint_since + ROLLBACK_S:
        return _configure(writer, manifest.witnesses, former=())
    if writer.joint_since == math.inf and configurations(view.synced) == configurations(manifest):
        return writer._replace(joint_since=view.now)
    return None


def _change_witnesses(writer: Writer, view: View) -> Writer | None:
    """Keeps the witnesses that work, and makes up their number from neighbours that have reported."""
    manifest = writer.manifest
    if manifest.former:
        return None  # One change at a time.
    failing = {name for name, report in view.reports.items() if report.disk is DiskState.FAILING}
    usable = [name for name in view.reachable if name not in failing]
    staying = [name for name in manifest.witnesses if name in usable]
    joining = [name for name in usable if name in view.reports and name not in staying]
    witnesses = tuple(sorted([*staying, *joining][:WITNESSES]))
    if not witnesses or witnesses == manifest.witnesses:
        return None
    return _configure(writer, witnesses, former=manifest.witnesses)


def _configure(writer: Writer, witnesses: tuple[str, ...], former: tuple[str, ...]) -> Writer:
    manifest = replace(writer.manifest, witnesses=witnesses, former=former)
    writer, version = write(writer._replace(manifest=manifest, joint_since=math.inf))
    return writer._replace(configured=version) if writer.phase is Phase.WRITING else writer


def _configuration_committed(writer: Writer) -> bool:
    return writer.configured is not None and writer.committed >= writer.configured


def _synced_at(name: str, view: View) -> Manifest:
    report = view.reports.get(name)
    return report.manifest if report and report.disk is DiskState.SYNCED else _NOTHING


def _check(before: Writer, after: Writer) -> None:
    manifest = after.manifest
    assert manifest.fence >= before.manifest.fence, "an incarnation went back"
    assert manifest.version >= before.manifest.version, "a version went back"
    assert before.committed <= after.committed <= manifest.version, "a commit was undone, or was never written"
    if after.phase is Phase.WRITING:
        assert manifest.version[0] == manifest.fence, "wrote under another incarnation"
        assert manifest.witnesses, "wrote with no witness"
