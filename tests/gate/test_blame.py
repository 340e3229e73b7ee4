"""Which direction a queue is taken to be in, with no timestamps. Uploads arrive at 3 Mbps while their link is full."""

from airfare.gate.blame import Blame
from airfare.gate.capacity import Capacity, Sample
from airfare.gate.delays import Totals
from airfare.gate.numbers import Direction


class Link:
    def __init__(self):
        self.blame, self.capacities, self._now, self._kbit = Blame(), (Capacity(), Capacity()), 0.0, 0.0

    def run(self, seconds, delay_s, kbps=3000):
        """Returns the directions that were blamed, in order."""
        blamed, up = {}, self.capacities[Direction.UP]
        for _ in range(round(20 * seconds)):
            self._now, self._kbit = self._now + 0.05, self._kbit + kbps / 20
            self.blame.note(delay_s, Totals(self._now, self._kbit, self._kbit))
            if delay_s:
                blamed[direction := self.blame.direction(self._now, self.capacities)] = None
            else:
                self.blame.drop(up)
            if not delay_s or direction is Direction.UP:
                up.note(self._now, Sample(delay_s, self._now - delay_s, self._now, self._kbit, self._kbit))
        return list(blamed)


def link_whose_uploads_have_been_drained():
    link = Link()
    link.run(1, 0), link.run(0.5, 0.1), link.run(3, 0)
    return link


def test_uploads_get_several_round_trips_to_slow_down_before_the_downloads_are_tried():
    link = Link()
    link.run(1, 0)
    assert link.run(3, 0.8) == [Direction.UP] and link.run(1, 0.8) == [Direction.UP, Direction.DOWN]


def test_a_small_queue_is_not_put_on_the_downloads_while_uploads_arrive_at_their_capacity():
    assert link_whose_uploads_have_been_drained().run(4, 0.03) == [Direction.UP]


def test_a_queue_is_put_on_the_downloads_at_once_if_uploads_arrive_below_their_capacity():
    link = link_whose_uploads_have_been_drained()
    link.run(1, 0, kbps=1500)
    assert link.run(1, 0.2, kbps=1500) == [Direction.DOWN]
