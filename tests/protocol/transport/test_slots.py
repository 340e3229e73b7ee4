from itertools import count

from hypothesis import given
from hypothesis import strategies as st

from airfare.protocol.transport.slots import Slots


@given(st.sets(st.integers(0, 12)), st.lists(st.integers(0, 12)))
def test_the_lowest_free_slot_is_taken(taken, steps):
    slots = Slots(taken)
    for slot in steps:
        if slot in taken:
            slots.give_back(slot)
            taken.remove(slot)
        else:
            lowest = next(free for free in count() if free not in taken)
            assert slots.take() == lowest
            taken.add(lowest)
