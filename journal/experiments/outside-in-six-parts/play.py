"""Plays one sixth of tests/outside, all at once, and prints its verdicts in under 2,000 characters.

The runs are grouped by their length, so that the six parts together take under 20 minutes on 32 cores.

    python journal/experiments/outside-in-six-parts/play.py PART SEED FOLDER
"""

import re
import subprocess
import sys
from pathlib import Path

PARTS = [
    """any-fault any-fault-wobbling
    any-fault-rerouted bad-air crashes-in-a-row lost-disks unwritable unwritable-rerouted
    asked-again long-waits slow-processors late-neighbours rolling-upgrade start-asked-again-after-a-crash
    start-asked-again-much-later start-asked-again-after-a-hang-up start-asked-again-long-after-a-hang-up
    a-rooftop-stays-dark flood-across-a-slow-relay flood-ahead-of-a-cut one-fall-after-another library
    faults-that-overlap faults-that-overlap-on-fast-hops faults-that-overlap-rerouted base-layer-behind-a-budget
    six-relay-chain member-who-floods neighbours-with-no-common-format map-on-a-budget library-behind-a-slow-proxy
    fade-on-the-eighth-hop""",
    """lost-disks-and-new-names second-client lost-datagrams shifting-hearing hung-disks harsh-air
    long-pauses-after-restarts start-listed-and-asked-again stream-at-the-edge-of-fitting crash-after-a-stutter
    starts-while-a-home-restarts start-as-a-partition-heals start-beside-a-loss-of-90-s upper-layers-in-a-long-loss
    crashes-toward-the-home pauses-toward-the-home start-on-a-route-that-flaps household-at-a-gate
    replicas-that-die-in-a-row start-asked-again-unchanged start-followed-but-never-answered two-boxes-at-once
    starts-whose-oks-are-lost busy-home-pauses largest-ledger starts-in-long-losses-with-a-way-round
    fades-in-losses-with-a-way-round crowd-at-a-slow-home eighty-streams-through-a-fade""",
    """brief-dips start-behind-a-lost-start stalled-streams-do-not-bid lopsided-links disk-lost-twice
    disk-from-before-an-abandonment two-old-disks-and-the-right-one-long-off old-disk-and-replicas-away
    empty-disk-and-replicas-away backup-and-a-replica-away empty-disk-and-two-undiscovered-replicas
    empty-disk-and-an-undiscovered-replica follower-with-a-false-version short-pauses-beside-a-dead-replica
    wobble-that-stops saved-prices-and-late-neighbours two-starts-in-one-loss start-beside-an-absent-guard
    chain-of-preempted-streams link-that-fails-one-way fade-in-a-long-loss preempted-stream-that-is-cut-off
    households-at-an-origin starts-in-losses-with-no-way-round packets-held-to-a-grant greedy-viewer-through-a-fade
    live-channel-in-a-village gate-that-dies prices-rise-and-fall""",
    """wobbling-link deals-between-homes crowd-at-a-gateway sender-late-after-a-restart home-paused-twice-after-a-crash
    followers-that-come-and-go two-restored-backups-and-the-right-disk-off every-disk-restored-but-one
    two-old-disks-and-the-right-one-off start-again-after-two-old-disks long-pause-while-replicas-are-away
    stop-of-a-pending-start empty-home-meets-a-stranger start-after-trust-disk start-beside-a-long-loss
    start-before-a-late-home-boots first-stream-after-many-channels three-kinds-on-a-busy-link long-and-short-ladders
    others-vouch-for-a-silent-rival late-copies-of-requests rates-that-the-library-keeps sends-closed-at-every-stage
    origin-that-is-killed downloads-on-a-full-mesh airtime-that-is-lent rules-in-the-kernel layers-of-a-deaf-sender
    more-requests-than-a-relay-takes""",
    """half-a-second-a-hop two-of-five-neighbours-dead empty-disk-after-a-stop old-disk-and-empty-witnesses
    three-disks-lost-in-turn relay-in-mid-path-that-is-back-at-once two-old-disks-and-a-late-replica
    backup-and-a-late-replica flipped-bit-and-a-late-replica new-name-after-a-power-cut caps-in-a-row
    stream-that-nobody-follows capacity-that-slides fade-just-before-a-crash program-that-restarts sends-closed-at-once
    bad-files household-that-comes-back-to-no-path viewer-while-a-relay-that-shapes-is-down map-of-a-troubled-mesh
    starts-in-short-losses-with-a-way-round move-behind-a-busy-link matches-that-overlap flood-of-marked-packets
    more-followers-than-a-relay-takes launcher-and-audit hostile-requests hostile-viewers follower-with-no-version""",
    """follower-of-a-lost-commit empty-disk-and-then-an-old-one start-in-a-stopped-streams-place
    link-with-almost-no-capacity seat-on-a-route-that-was-left hung-disk-at-a-replica hung-disk-at-a-home
    full-disk-at-a-home spare-box-and-then-the-first-again receipts-after-every-disk-is-old late-cap-with-no-number
    stop-of-a-parked-start start-again-behind-600-stops attempt-that-was-given-up start-beside-a-short-loss
    names-with-one-hash flood-of-junk tokens wrong-requests greedy-reader stranger-who-drips tiny-base-layer
    exit-statuses viewer-beside-a-greedy-address reroute-within-a-group zapping-beside-a-waiting-start longer-detour
    start-during-a-move detour-with-no-room""",
]
LONGEST_S = 420, 230, 150, 115, 90, 70
"""A run that takes longer is reported as cut off."""


def digest(names: list[str], output: str) -> str:
    """A late run is given by its place in its part, and each late check by its first letters and its worst excess."""
    reports = output.partition("\nThe runs that were not kept")[0]
    late, bad, totals = [], [], [0, 0]
    for place, name in enumerate(names):
        report = re.search(
            rf"^{re.escape(name)} +(kept|LATE|WRONG|HUNG|NOT PLAYED)(.*)((?:\n(?![a-z]).*)*)", reports, re.M
        )
        if not report:
            late.append(f"{place}:CUT")
            continue
        totals = [
            a + int(b) for a, b in zip(totals, re.findall(r"(\d+) (?:req|fau)", report[2]) or (0, 0), strict=True)
        ]
        if checks := re.findall(r"^  (\w+) \(.*\) was LATE \d+ times(?:, by up to (\d+\.\d))?", report[3], re.M):
            late.append(f"{place}:" + ",".join(check[:2] + check[-2] + excess for check, excess in checks))
        if report[1] == "NOT PLAYED":
            bad.append(f"{place} unplayed {report[3].strip()[-200:]}")
        elif report[1] in ("WRONG", "HUNG"):
            cases = re.findall(r"^  (\w+) \(.*\) was WRONG (\d+) times.*\n +(.*)", report[3], re.M)
            bad.append(f"{place} {report[1]} " + "; ".join(" ".join(case) for case in cases))
    last = f"late {' '.join(late)}\nrequests, faults {totals} {re.findall(r'were (.* busy).*stole (.*)', output)}"
    room = (1950 - len(last)) // max(1, len(bad)) - 1
    return "\n".join([*(line[:room] for line in bad), last])


if __name__ == "__main__":
    part, seed, folder = int(sys.argv[1]), sys.argv[2], Path(sys.argv[3])
    names, log = PARTS[part].split(), folder.with_suffix(".log")
    command = ["timeout", "-k", "5", str(LONGEST_S[part]), sys.executable, "-m", "tests.outside", "--seed", seed]
    with log.open("w") as file:
        subprocess.run([*command, "--jobs", "40", "--folder", folder, *names], stdout=file, stderr=file, check=False)
    print(f"part {part}\n{digest(names, log.read_text())}")
