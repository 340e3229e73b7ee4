"""Equal shares with no prices: the lowest rate climbs first, and a raise waits until its air is held."""

import numpy as np

from airfare.model.stream import MAX_HOPS
from airfare_lab.audit.run import CEILING
from airfare_lab.audit.signal import Array
from airfare_lab.rivals.world import LEARNING_TICKS, Ints, World

ECHO_TICKS = 2
SLOWEST_CUT_TICKS = LEARNING_TICKS + MAX_HOPS - 1


class EqualShares:
    """The shares are worked out for the whole mesh at once, which real relays would need some rounds to agree on."""

    def __init__(self, world: World, margin: float, discount: float = 0.0) -> None:
        """Against flapping, new layers leave `margin` of each group free, and old ones rank at a `discount`."""
        self._world = world
        self._margin = margin
        self._discount = discount
        self._shares = np.zeros((len(world.times), len(world.streams)), dtype=np.int64)

    def start_ticks(self) -> Ints:
        return (2 * self._world.hops + ECHO_TICKS).clip(SLOWEST_CUT_TICKS)

    def layers(self, tick: int, sent_kbps: Array) -> Ints:
        """A cut comes from the fullest hop. A raise takes a round trip more, and outwaits every cut made for it."""
        world = self._world
        self._shares[tick] = self._fill(tick)
        newest = LEARNING_TICKS + self._fullest_hop(tick, sent_kbps)
        oldest = (newest + 2 * world.hops + ECHO_TICKS).clip(SLOWEST_CUT_TICKS)
        ages = np.arange(oldest.max() + 1)[:, None]
        recent = self._shares[(tick - ages[:, 0]).clip(0)]
        return np.asarray(np.where((newest <= ages) & (ages <= oldest), recent, recent.max()).min(0))

    def _fullest_hop(self, tick: int, sent_kbps: Array) -> Ints:
        world, now = self._world, self._world.at(tick)
        fullest = now.groups.multiply(world.loads(now, sent_kbps)[:, None]).max(0).toarray()
        along = np.zeros((len(world.streams), MAX_HOPS))
        along[world.hop_stream, world.hop_far] = fullest[world.hop_link]
        return np.asarray(along.argmax(1))

    def _fill(self, tick: int) -> Ints:
        world, now = self._world, self._world.at(tick)
        airtime = world.airtime(tick).tocsc()
        room = (CEILING - world.loads(now, world.kbps[:, 0] * now.wanting)).tolist()
        layers = np.arange(world.kbps.shape[1])
        had = layers <= self._shares[max(0, tick - 1)][:, None]
        streams, ups = np.nonzero(now.wanting[:, None] & (layers > 0) & (layers <= now.top[:, None]))
        order = np.argsort((world.kbps * (1 - had * self._discount))[streams, ups], kind="stable")
        uses = list(zip(airtime.indices.tolist(), airtime.data.tolist(), strict=True))
        shares = np.zeros(len(world.streams), dtype=np.int64)
        for stream, layer in zip(streams[order].tolist(), ups[order].tolist(), strict=True):
            more = float(world.kbps[stream, layer] - world.kbps[stream, layer - 1])
            spare = 0 if had[stream, layer] else self._margin
            mine = uses[airtime.indptr[stream] : airtime.indptr[stream + 1]]
            if shares[stream] == layer - 1 and all(room[group] - more * cost > spare for group, cost in mine):
                shares[stream] = layer
                for group, cost in mine:
                    room[group] -= more * cost
        return shares
