"""Delivered utility beside the optimum: the promise `optimum`, and the figures `picture`, `calm_share` and `settle`."""

from collections.abc import Iterator
from itertools import pairwise

import numpy as np
from scipy.sparse import csr_array

from airfare.lab.audit.admission import mesh_changes
from airfare.lab.audit.optimum import Problem, solve_all
from airfare.lab.audit.run import CEILING, Breach, Flow, Run
from airfare.lab.audit.signal import Array, Signal, Span, combine, greatest, instants, total
from airfare.lab.audit.streams import History
from airfare.lab.record import Reply, Request

PICTURE_FROM_S = 15.0
SAMPLE_S = 1.0
CALM_S = 30.0
NEAR = 0.95


def layer_utilities(stream: History) -> Array:
    quality = np.array([quality for _, quality in stream.ladder])
    return np.asarray(stream.start.weight * np.log(quality / quality[0]))


def delivered(run: Run, flow: Flow) -> Signal:
    """Utility, after thinning and after the loss in overloaded groups. Between two layers it is linear in the rate."""
    rates, utilities = [kbps for kbps, _ in flow.stream.ladder], layer_utilities(flow.stream)
    return combine(
        lambda arriving, load: np.interp(arriving * CEILING / load.clip(CEILING), rates, utilities),
        flow.forwarded[-1],
        path_load(run, flow),
    )


def path_load(run: Run, flow: Flow) -> Signal:
    return greatest(run.crowding[link] for link in flow.hops)


def problem_at(run: Run, t: float) -> Problem:
    flows = [flow for flow in run.flows if flow.on.at(t) and run.air.whole(flow.path).at(t)]
    groups = [group for group in run.groups if group.present.at(t)]
    links = len(run.air.links)
    crossing = [(link, i, 1 / run.air.kbps[link].at(t)) for i, flow in enumerate(flows) for link in flow.hops]
    members = [(i, link, 1.0) for i, group in enumerate(groups) for link in group.links]
    ladders = [np.array([k for k, _ in f.stream.ladder if k <= f.stream.cap.at(t)], dtype=np.float64) for f in flows]
    return Problem(
        kbps=ladders,
        utility=[layer_utilities(flow.stream)[: len(kbps)] for flow, kbps in zip(flows, ladders, strict=True)],
        airtime=_matrix(members, len(groups), links) @ _matrix(crossing, links, len(flows)),
        ceiling=CEILING,
    )


def _matrix(cells: list[tuple[int, int, float]], rows: int, columns: int) -> csr_array:
    row, column, value = np.array(cells).reshape(-1, 3).T
    return csr_array((value, (row.astype(np.int32), column.astype(np.int32))), shape=(rows, columns))


class Utility:
    """The optimum is solved once a second, and whenever it may have changed late in a calm."""

    def __init__(self, run: Run, cores: int) -> None:
        self._run = run
        self.delivered = total(delivered(run, flow) for flow in run.flows)
        self._samples = np.arange(SAMPLE_S / 2, run.duration_s, SAMPLE_S)
        self._calms = _calms(run)
        shifts = instants([Signal.of(0), *(f.on for f in run.flows), *(f.stream.cap for f in run.flows)])
        late = [[a + CALM_S, *shifts[(shifts > a + CALM_S) & (shifts < b)]] for a, b in self._calms]
        times = np.unique(np.concatenate([self._samples, *late]))
        epochs = np.union1d(shifts, mesh_changes(run)).searchsorted(times, "right")
        times = times[np.unique(epochs, return_index=True)[1]]  # one solution serves until something changes
        solutions = solve_all([problem_at(run, t) for t in times], cores)
        self.optimum = Signal.of(0, zip(times, (solution.bound for solution in solutions), strict=True))

    def promise(self) -> Iterator[Breach]:
        for begin, end in self._calms:
            flows = (flow for flow in self._run.flows if flow.on.ever(begin + CALM_S, end))
            layer = max((np.diff(layer_utilities(flow.stream)).max(initial=0) for flow in flows), default=0.0)
            floor = combine(lambda best, layer=layer: np.minimum(NEAR * best, best - layer), self.optimum)
            short = combine(np.less, self.delivered, floor) & Signal.during(begin + CALM_S, end)
            for t, _ in short.spans():
                yield Breach(t, f"utility is {self.delivered.at(t):.2f} where {self.optimum.at(t):.2f} is possible")

    def picture(self) -> float | None:
        times = self._samples[self._samples >= PICTURE_FROM_S]
        best = self.optimum.sample(times).sum()
        return float(self.delivered.sample(times).sum() / best) if best else None

    def calm_share(self) -> float | None:
        share = self.delivered / self.optimum | ~(self.optimum > 1e-9)
        return min((float(share.between(a + CALM_S, b - 1e-3).min()) for a, b in self._calms), default=None)

    def settle_s(self, share: float) -> float | None:
        """The slowest of the calms; None if one never settles."""
        waits = []
        for begin, end in self._calms:
            enough = self.delivered > share * self.optimum.at(end - 1e-3) - 1e-9
            waits += [max(0.0, since - begin) for since, until in enough.spans() if since < end <= until]
        return max(waits) if waits and len(waits) == len(self._calms) else None


def _calms(run: Run) -> list[Span]:
    requests = [line.t for line in run.lines if isinstance(line, Request | Reply)]
    changes = np.union1d(mesh_changes(run), [0, *requests, run.duration_s]).clip(0, run.duration_s)
    return [(begin, end) for begin, end in pairwise(changes.tolist()) if end - begin > CALM_S]
