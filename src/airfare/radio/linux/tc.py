"""Runs iproute2's `tc`, and keeps one interface's rules true to what is wanted."""

import asyncio
import logging
import os
import shutil
import subprocess
from collections.abc import Iterable, Mapping

import msgspec

from airfare.radio.linux import metrics
from airfare.radio.linux.rules import HANDLE, Flow, Limit, Rules

log = logging.getLogger(__name__)

PATIENCE_S = 10.0
KERNELS_OWN = "0:"  # the handle of a queue that nobody configured


class TcError(Exception):
    pass


class Qdisc(msgspec.Struct, frozen=True):
    kind: str
    handle: str
    dev: str = ""
    root: bool = False

    @property
    def ours(self) -> bool:
        return (self.kind, self.handle) == ("htb", HANDLE)


async def tc(*arguments: str, script: Iterable[str] = ()) -> bytes:
    program = shutil.which("tc", path=os.pathsep.join([*os.get_exec_path(), "/usr/sbin", "/sbin"]))
    if program is None:
        raise TcError("`tc` is not installed")
    lines = "".join(f"{line}\n" for line in script).encode()
    try:
        done = await asyncio.to_thread(
            subprocess.run, [program, *arguments], input=lines, capture_output=True, timeout=PATIENCE_S
        )
    except (OSError, subprocess.TimeoutExpired) as error:
        raise TcError(f"cannot run `tc`: {error}") from error
    if done.returncode:
        raise TcError(" ".join(done.stderr.decode(errors="replace").split()))
    return done.stdout


async def qdiscs(interface: str) -> list[Qdisc]:
    try:
        return msgspec.json.decode(await tc("-json", "qdisc", "show", "dev", interface), type=list[Qdisc])
    except msgspec.DecodeError as error:
        raise TcError(f"cannot read what `tc -json` says of {interface}") from error


def foreign(found: Iterable[Qdisc]) -> Qdisc | None:
    """Someone else's egress queue, which ours would replace. Ingress rules and `clsact` are not in our way."""
    found = [qdisc for qdisc in found if qdisc.kind not in ("ingress", "clsact")]
    if any(qdisc.ours and qdisc.root for qdisc in found):
        return None
    return next((qdisc for qdisc in found if qdisc.handle != KERNELS_OWN), None)


class Queue:
    """One interface's egress. After any failure its rules are built again from nothing."""

    def __init__(self, interface: str) -> None:
        self.interface = interface
        self.pace_kbps: float | None = None
        self._rules: Rules | None = None
        self._complaint = ""
        metrics.ENFORCING.labels(interface).set(0)

    async def apply(self, limits: Mapping[Flow, Limit], *, check: bool) -> None:
        """With `check`, notices rules that have vanished, and tries again where it has failed."""
        try:
            if self._rules and check and not await self._installed():
                self._rules = None
            if self._rules:
                await self._change(self._rules, limits)
            elif check or not self._complaint:
                await self._build(limits)
        except TcError as error:
            self._rules = None
            if str(error) != self._complaint:
                self._complaint = str(error)
                log.error("grants are not enforced on %s: %s", self.interface, error)
        metrics.ENFORCING.labels(self.interface).set(self._rules is not None)

    async def remove(self) -> None:
        try:
            if await self._installed():
                await tc("qdisc", "del", "dev", self.interface, "root", "handle", HANDLE)
        except TcError as error:
            log.warning("cannot remove the rules from %s: %s", self.interface, error)

    async def _installed(self) -> bool:
        return any(qdisc.ours and qdisc.root for qdisc in await qdiscs(self.interface))

    async def _change(self, rules: Rules, limits: Mapping[Flow, Limit]) -> None:
        if script := list(rules.change(self.pace_kbps, limits)):
            try:
                await tc("-batch", "-", script=script)
            except TcError as error:
                log.warning("the rules on %s were disturbed, and are being built again: %s", self.interface, error)
                await self._build(limits)

    async def _build(self, limits: Mapping[Flow, Limit]) -> None:
        found = await qdiscs(self.interface)
        if other := foreign(found):
            raise TcError(f"it has a queue that is not ours ({other.kind} {other.handle}), which is left alone")
        rules = Rules(self.interface)
        clear = [f"qdisc del dev {self.interface} root" for qdisc in found if qdisc.ours and qdisc.root]
        await tc("-batch", "-", script=[*clear, *rules.build(), *rules.change(self.pace_kbps, limits)])
        self._rules, self._complaint = rules, ""
        log.info("enforcing grants on %s", self.interface)
        try:
            await tc(*rules.share_fairly().split())
        except TcError:
            log.info("this kernel has no fq_codel, so other traffic on %s shares one queue", self.interface)
