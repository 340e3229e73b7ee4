from dataclasses import dataclass

from verify.explorer import explore


@dataclass
class Counter:
    """Counts from 1 to 20, by adding one or by doubling."""

    forbidden: int = 0
    broken_at: int = 0
    name = "counter"

    def initial(self):
        return [1]

    def moves(self, number):
        assert number != self.broken_at, "the step asserts"
        steps = [(("add", 1), number + 1), ("double", number * 2)]
        return [(label, after) for label, after in steps if after <= 20]

    def check(self, number):
        assert number != self.forbidden, "forbidden"


def test_every_state_is_visited_once():
    result = explore(Counter())
    assert (result.states, result.failure) == (20, None)


def test_a_failure_comes_with_a_shortest_trace():
    failure = explore(Counter(forbidden=12)).failure
    assert failure.reason.startswith("forbidden")
    assert failure.trace == ("add 1", "add 1", "double", "double")


def test_an_assertion_in_a_step_is_a_failure():
    assert explore(Counter(broken_at=4)).failure.trace == ("add 1", "double")
