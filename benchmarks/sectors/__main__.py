"""An evening of players, downloads, pages and calls on four sectors, with a fade, an upload, silences and a detour.

    python -m benchmarks.sectors fixed told airfare --seed 7 --tcp bbr

It needs root, and takes three and a half minutes. The shapers run side by side, and each needs about one quiet core:

    fixed     an HTB tree with a class for each household, tuned to 95% of each link's usual rate in each direction
    told      the same tree, told of each fade at the moment that it begins and ends
    airfare   a relay and a gate. A path names the `airfare` program of another installation
    none      no shaper
"""

import argparse
import json
import os
import random
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

from airfare_lab.packets.rooftop import AIRFARE
from benchmarks.sectors.figures import Figures, Record, verdicts
from benchmarks.sectors.network import Network
from benchmarks.sectors.story import PHASES_S, SILENCE_EVERY_S, SILENCE_S, UPWARD_SHARE, draw_links

SETTLE_S = 6  # for airfare to start
LAST_REPORTS_S = 4
SILENT_MBPS = 0.001
ROUGH_S = 0.2


def play(network: Network, *, is_told: bool) -> dict[str, tuple[float, float]]:
    """Returns when each phase began and ended."""
    phases, links = {}, network.links.values()
    troubled = network.links["n2"]

    def begin(phase: str) -> float:
        phases[phase] = (now := time.monotonic()), now + PHASES_S[phase]
        return PHASES_S[phase]

    def set_weather(*, is_raining: bool) -> None:
        for link in (each for each in links if each.faded_mbps):
            network.set_rate(link, mbps := link.faded_mbps if is_raining else link.mbps)
            if is_told:
                network.tell_tree(link, mbps)

    network.prepare_detour(troubled)
    for sector in (each for each in links if each.roles):
        network.start(network.routers[sector.name], f"count@{sector.name}", *sector.roles)
    time.sleep(begin("start"))
    time.sleep(begin("dry"))
    for phase in "fade", "clear":
        seconds = begin(phase)
        set_weather(is_raining=phase == "fade")
        time.sleep(seconds)
    upload = network.start(network.routers[troubled.name], f"upload@{troubled.addresses[-1]}")
    time.sleep(begin("upload"))
    upload.kill()
    time.sleep(1)  # for the calls' last packets of that phase
    for _ in range(round(begin("silences") / SILENCE_EVERY_S)):
        for mbps, seconds in (SILENT_MBPS, SILENCE_S), (troubled.mbps, SILENCE_EVERY_S - SILENCE_S):
            network.set_rate(troubled, mbps)
            network.set_rate(troubled, max(UPWARD_SHARE * mbps, SILENT_MBPS), is_upward=True)
            time.sleep(seconds)
    network.take_detour(troubled)
    time.sleep(begin("detour") + LAST_REPORTS_S)
    return phases


def run(given: argparse.Namespace, shaper: str) -> Figures:
    links = draw_links(given.seed)
    with ExitStack() as stack:
        temporary = tempfile.TemporaryDirectory(prefix="airfare-sectors-")
        folder = Path(tempfile.mkdtemp(dir=given.keep) if given.keep else stack.enter_context(temporary))
        network = Network(stack, folder, links, given.tcp)
        if given.no_timestamps:
            network.drop_timestamps()
        if shaper in ("fixed", "told"):
            network.build_tree()
        elif shaper != "none":
            network.start_airfare(AIRFARE if shaper == "airfare" else Path(shaper).absolute(), given.gate)
        time.sleep(SETTLE_S)
        _check_programs(network)
        if given.rough:
            stack.enter_context(_roughening(network, given.seed))
        phases = play(network, is_told=shaper == "told")
        _check_programs(network)
        (folder / "phases.json").write_text(json.dumps(phases))
        cpu_percent = 100 * sum(_cpu_s(each.pid) for each in network.programs) / sum(PHASES_S.values())
        return Record(network.logs, links, phases).figures() | {"processor %": cpu_percent}


@contextmanager
def _roughening(network: Network, seed: int) -> Iterator[None]:
    def keep_roughening() -> None:
        draw = random.Random(seed)
        while not over.wait(ROUGH_S):
            network.roughen(draw)

    over, thread = threading.Event(), threading.Thread(target=keep_roughening)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


def _check_programs(network: Network) -> None:
    if any(each.poll() is not None for each in network.programs):
        raise RuntimeError("airfare has ended early. With --keep, its logs say why")


def _cpu_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("shapers", nargs="+", metavar="SHAPER")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="by default, a new one")
    parser.add_argument("--tcp", choices=["cubic", "bbr"], default="cubic")
    parser.add_argument("--no-timestamps", action="store_true", help="no router or household answers ICMP timestamps")
    parser.add_argument("--rough", action="store_true", help="sectors' rates vary by 30%%, five times a second")
    parser.add_argument("--gate", default="", metavar="TOML", help="a line for airfare's `[gate]` table")
    parser.add_argument("--keep", metavar="FOLDER", help="keep the logs in this folder")
    parser.add_argument("--json", type=Path, metavar="FILE", help="also write the figures to this file")
    given = parser.parse_args()
    with ProcessPoolExecutor(len(given.shapers)) as pool:
        results = dict(zip(given.shapers, pool.map(partial(run, given), given.shapers), strict=True))
    if given.json:
        given.json.write_text(json.dumps(results))
    print(f"seed {given.seed}, {given.tcp}".ljust(56), *(f"{shaper[-12:]:>12}" for shaper in results))
    for name in results[given.shapers[0]]:
        print(name.ljust(56), *(f"{each[name]:12.2f}" for each in results.values()))
    if "fixed" in results:
        print("\ntargets, against the fixed tree")
        for row in zip(*(verdicts(each, results["fixed"]) for each in results.values()), strict=True):
            print(row[0][0].ljust(56), *(f"{value:7.2f} {'met ' if is_met else 'MISS'}" for _, value, is_met in row))


if __name__ == "__main__":
    main()
