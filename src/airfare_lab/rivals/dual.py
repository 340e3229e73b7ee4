"""The textbook dual gradient (Low and Lapsley): prices follow overload, senders follow prices, and nothing is held."""

import numpy as np
from scipy.sparse import csr_array

from airfare_lab.audit.signal import Array
from airfare_lab.rivals.world import LEARNING_TICKS, Ints, World


class DualGradient:
    def __init__(self, world: World, step: float, target: float) -> None:
        """Each second a price moves by `step` times its group's load above `target`."""
        self._world = world
        self._step = step
        self._target = target
        self._prices = np.zeros(world.at(0).groups.shape[0])
        self._sent = np.zeros((len(world.times), len(world.streams)))
        self._link_prices = np.zeros((len(world.times), world.links))  # for one kbps

    def start_ticks(self) -> Ints:
        return 2 * self._world.hops

    def layers(self, tick: int, sent_kbps: Array) -> Ints:
        """Traffic shows in a load at once, since video crosses a path faster than the batched control datagrams do."""
        world, seen = self._world, self._world.at(tick - LEARNING_TICKS)
        self._sent[tick] = sent_kbps
        self._inherit(world.at(tick - LEARNING_TICKS - 1).groups, seen.groups)
        excess = world.loads(seen, self._sent[max(0, tick - LEARNING_TICKS + 1)]) - self._target
        self._prices = (self._prices + self._step * world.tick_s * excess).clip(0)
        self._link_prices[tick] = self._prices @ seen.groups * seen.per_kbps
        heard = self._link_prices[(tick - world.hop_far).clip(0), world.hop_link] * world.hop_stretch
        path_price = np.bincount(world.hop_stream, heard, len(world.streams))
        surplus = world.utility - path_price[:, None] * world.kbps
        allowed = np.arange(surplus.shape[1]) <= world.at(tick).top[:, None]
        return np.asarray(np.where(allowed, surplus, -np.inf).argmax(1))

    def _inherit(self, before: csr_array, after: csr_array) -> None:
        """A vanished group's price goes to the one most like it. The textbook's groups never change."""
        sizes = after.sum(1)
        for gone in np.flatnonzero((self._prices > 0) & (before.sum(1) > 0) & (sizes == 0)):
            shared = after @ before[[gone]].toarray()[0]
            self._prices[np.argmax(shared / (sizes + before[[gone]].sum() - shared))] += self._prices[gone]
            self._prices[gone] = 0
